# `run` exits with 0 though the first of two stores left no last snapshot

Rank: 1. Status: fixed. Tests: `cases.snapshots.run_overlooks_unsaved_earlier_store`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** A rank ran two programs in turn. The first ended by `_exit(0)`, and the second started without its data and closed. `run` exited with 0, in 4 of 4 runs and 0 of 4 controls. The promise: a job that lacks its last snapshot exits with 1.

**Cause** (read, not proved by a fix). `records_of_job` judges only the last record in a directory. `demand_last_snapshot` does the same for `launch`, which was not run.

**Fix.** Before a new store replaces the record of one that lacks its last snapshot, rank 0 leaves a mark, by which `run` and `launch` fail. Restarts that take a dead store's place leave none. The case fails before and passes after.

**Cost.** A job fails even if its program has handled a failed `close` and gone on with another store.
