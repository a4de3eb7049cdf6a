# With no fault, a store of blocks does not fit its own settings again if one rank has less memory

Rank: 2. Status: fixed. Tests: `cases.snapshots.store_with_small_rank_does_not_restore`.

**Found by** a model testing the operator's tools.

**How it showed.** Eight ranks had 64 MiB, and one 32. They stored 255 blocks of 1 MiB. With the same settings every `open` then ended with `the snapshot does not fit`, in 3 of 3 runs and 0 of 2 controls. So did 8 of 36 random jobs with uneven budgets. A full store's snapshot is to fit a job with the same settings.

**Cause.** Read, not proved. A put is acknowledged without the full keeper's fragment if the others answer while that one still awaits room, so the store grows past what the small rank allows. If its refusal comes first, `Scatter::on` ends the whole put `Full`, which `Loader::flush` takes as the end of the restore.

**Fix.** A put waits for the verdict of a keeper that seems full, so the store no longer grows past its smallest rank. Snapshots that were made before may have done so. A restore therefore leaves a full keeper out while the block is safe without it, and its heads need no room.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** A store with one small rank is `Full` as soon as that rank is, which the manual always said.

Its remainder was [bug 2701](2701-small-rank-and-small-keys-do-not-restore.md).
