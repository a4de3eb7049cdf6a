# A store of blocks and small keys does not fit its own settings again if one rank has less memory

Rank: 2. Status: fixed. Tests: `cases.snapshots.small_rank_and_small_keys_do_not_restore`.

**Found by** a model testing the fix of bug 2366.

**How it showed.** Eight ranks had 256 MiB, and one 128. They stored 200 values of 64 KiB, and then 700 of 1 MiB while the small rank was paused. The job was safe again, and was saved.
With the same settings `open` ended with `the snapshot does not fit`, in 3 of 3 runs and at 1a94ae0c. Both controls passed, which have no small values. A store's snapshot is to fit a job with the same settings.

**Cause** (read). A restore leaves a keeper out only once fragments have taken all of its room. Values that it must hold whole then end `Full`, which fails the restore.

**Fix.** If one rank's budget is an eighth below another's, each share is loaded in two turns, and no block before all else. A full rank can be left out of a block, but not out of its own ranges. Lesser differences are within the quarter that a restore may exceed a limit by.

**Rejected.** Setting room aside for the small values: the manifest does not say how many there are. Two turns in every job: all would read their files twice.

**A mistake.** The council dropped reports on shares with numbers above the job's size, so the first build never ended its restore.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** Such a job reads its snapshot twice.
