# A requeued job starts empty beside a snapshot that its program has named

Rank: 1. Status: fixed. Tests: `cases.series.requeue_passes_over_named_snapshot`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** The program saves `step-1200` in its `HOLDFAST_SNAPSHOT_DIR`. After a requeue, `launch` says that the stage has saved no snapshot there, and the job starts empty and exits with 0, in 3 of 3 runs and 0 of 2 controls. The promise: a requeued job resumes from its newest snapshot, or fails.

**Cause.** The rest of bug 2030. Only restores and readers look for snapshots of other names; `EarlierRuns::newest_snapshot` finds none.

**Fix.** It calls `refuse_newer_names` too, for the snapshots that its own store or stage has saved.

**Cost.** Such a job resumes only once that snapshot is renamed, moved or named in `HOLDFAST_RESTORE`.
