# One node that cannot read the manifest makes the restore fail on every rank

Rank: 2. Status: fixed. Tests: `cases.series.rank_0_that_cannot_read_fails_resume`, `cases.snapshots.unreadable_series_on_rank_0_fails_restore`, `cases.snapshots.unreadable_series_on_one_node_fails_restore`, `cases.snapshots.unreadable_manifest_on_rank_0_fails_restore`, `cases.snapshots.unreadable_manifest_on_one_node_fails_restore`.

**Found by** a model testing the fixes of how a job ends and resumes.

**How it showed.** One of six servers got `EIO` from every file of the snapshot. The others ended with `rank 5 and rank 0 do not restore the same snapshot`, in 3 of 3 runs and 0 of 3 controls, and at 1a94ae0c too. The promise: a restore outlives nodes that cannot read.

**Cause.** The fix of bug 2362 covered only the files of ranges. A rank that could not read a named manifest registered another `snapshot_id`, which failed the start. `Restore::run` also took that problem as final.

**Fix.** Such a rank registers that it could not read the snapshot, which agrees with any snapshot, but not with none. Others load its share.
A manifest that is missing or damaged still fails the start, as it may be a mistyped path. The last three cases fail before and pass after.

**Second fix.** The restore still failed if rank 0 could not read a series, as only it searched. It now [asks another rank to choose](../who-chooses-the-outset.md), also for a named snapshot. The first two cases fail before and pass after.

**Cost.** Where no node can read, three more ranks try before the start fails. A job that saves itself is still refused if rank 0 cannot use its series at all, as it could not save.
