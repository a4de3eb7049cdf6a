# A `holdfast run` that a rank started saved in the job's series, and the job's next run resumed from its data

Rank: 1. Status: fixed. Tests: `cases.snapshots.nested_run_saves_in_jobs_series`, `cases.snapshots.nested_run_takes_requeues_snapshot`.

**Found by** a model reading `launch`, and reproduced by the one that fixed it.

**How it showed.** Rank 0 ran a small job in another directory. That started from the job's snapshot and saved the series' newest. The job was killed, and its next run had the small job's values.
One that ran before `open` took the snapshot of a requeued job, which then started empty.

**Cause.** `run` gives its ranks a directory and a size of their own, so `open` could not tell that their store was a private one. They also inherited what `launch` tells its own ranks.

**Fix.** Launchers tell their ranks their directory. A `run` that inherits another than its own drops the launcher's variables. If a store answers there, it also drops a `HOLDFAST_SNAPSHOT_DIR` or `HOLDFAST_RESTORE` that names that store's series, and says so.
Before and after that store, it may use the series, like any later `open`. If the outer job has one rank and no store that runs, nothing is dropped, as the `run` may be meant to be its store.

**Cost.** To read the running job's snapshots, such a job must name one of them, or pass `restore` to `open`. An outer store that does not answer within a second counts as ended.
