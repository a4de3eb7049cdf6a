# `run` exits with 0 though a store left no last snapshot, if the job before it was killed

Rank: 1. Status: fixed. Tests: `cases.snapshots.earlier_jobs_record_hides_unsaved_store`.

**Found by** a model testing the operator's tools.

**How it showed.** Two steps named their `dir`, and the first ended by `_exit(0)`. A third used `HOLDFAST_DIR`, where a killed job had left its record. `run` exited with 0 without the put of the first step, in 3 of 3 runs and 0 of 3 controls, and at 1a94ae0c too. The promise: a job that lacks its last snapshot exits with 1.

**Cause.** It is what is left of bug 2760. The mark `unsaved` holds one launch. `mark_if_unsaved` overwrites it with that of the earlier job, which `has_unsaved_since` ignores.

**Fix.** A second launch makes the mark say "several". Only one can be the earlier job's, so that always counts. The case fails before and passes after.

**Cost.** None.
