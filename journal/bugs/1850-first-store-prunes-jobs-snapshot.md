# After a requeue, a store that was opened before the job's loaded its snapshot, and pruned it

Rank: 1. Status: fixed. Tests: `cases.series.first_store_prunes_jobs_snapshot`, `cases.series.wrapped_first_store_prunes_jobs_snapshot`, `Requeue.StoresBeforeAndAfterTheJobsStartAsInTheFirstRun` and the five after it.

**Found by** a model that [tried ordinary batch scripts](../series.md#tried-from-outside) on this release and the last. Both had it.

**How it showed.** All ranks opened a scratch store in another directory, closed it, and then opened the job's. After a requeue the scratch store began with the job's data.
Once it had saved twice, the job's snapshots were gone, and the job's `open` failed. If the scratch store was an earlier program's, with another `HOLDFAST_DIR`, the job silently got that program's writes too.

**Cause.** `launch` puts the snapshot in `HOLDFAST_RESTORE`, which every store inherits unless it is private. A store of the job's size that is opened first is not private, as it may be the program's only one.

**Fix.** If the snapshot is of the store in `launch`'s own directory, `launch` says so. A store that is neither in that directory nor in this run's then gets the script's own `HOLDFAST_RESTORE`, as in the first run.

**Rejected.** Making every store outside `HOLDFAST_DIR` private. A program that always passes `dir` would no longer save.

**Behind a wrapper** that hides `launch`'s variables, the first store still pruned that snapshot in release 0.7.0. Now a store that cannot show that it is a main one spares the newest snapshot of its batch job's main store.
That may keep one snapshot more than was asked for. Such a store still begins with what `HOLDFAST_RESTORE` names, as that is all that it is told. [A chain](1851-first-store-prunes-chains-snapshot.md) has a fix of its own.
