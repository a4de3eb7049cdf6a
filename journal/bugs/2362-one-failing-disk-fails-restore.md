# One node whose reads fail makes the restore fail on every rank

Rank: 2. Status: fixed. Tests: `cases.snapshots.unreadable_series_on_rank_0_fails_restore`, `cases.snapshots.one_failing_disk_fails_restore`.

**Found by** a model testing the operator's tools.

**How it showed.** One of nine servers got `EIO` from its reads of a sound snapshot. The healthy ones failed in `open` too, in 3 of 3 runs and 0 of 2 controls. A restore is to outlive failing ranks.

**Cause.** `Loader::load_share` in `src/snapshot/restore.cpp` reports every `SnapshotError` as the job's failure, also one that is its node's own. No other rank tries the share.

**Fix.** The rank logs the error and reports it as its node's. The view then gives that node's shares to others. The restore fails only if a share has failed on three nodes, or most nodes have had a failure.
Damage and lack of room still fail it at once. The case fails before and passes after.

**Cost.** A file that no node can read is tried three times.

A rank 0 that cannot search a series was [bug 2762](2762-unreadable-manifest-fails-restore.md).
