# `run` exits with 0 though an earlier store in its own directory left no last snapshot

Rank: 1. Status: fixed. Tests: `cases.snapshots.run_overlooks_unsaved_store_elsewhere`.

**Found by** a model testing the fixes of how a job ends and resumes.

**How it showed.** A program that named its `dir` ended by `_exit(0)`. The next, in that directory or in `HOLDFAST_DIR`, started empty and closed. `run` exited with 0 in both forms, in 3 of 3 runs and 0 of 3 controls, and at 1a94ae0c too. The promise: a job that lacks its last snapshot exits with 1.

**Cause** (read, not proved by a fix). `mark_if_unsaved` marks the directory of the store, but `why_any_unsaved` reads that mark only in that of the launcher. And `records_of_job` ignores all other directories once that of the launcher has a new record.

**Fix.** The mark goes to the launcher's directory whenever that lists the store's, and the launcher judges the records of all its directories.

**Test.** The case passes, also with `--control`.
