# A store of blocks and small keys does not fit its own settings again if one rank has less memory

Rank: 2. Status: open. Tests: `cases.snapshots.small_rank_and_small_keys_do_not_restore`.

**Found by** a model testing the fix of bug 2366.

**How it showed.** Eight ranks had 256 MiB, and one 128. They stored 200 values of 64 KiB, and then 700 of 1 MiB while the small rank was paused. The job was safe again, and was saved.
With the same settings `open` ended with `the snapshot does not fit`, in 3 of 3 runs and at 1a94ae0c. Both controls passed, which have no small values. A store's snapshot is to fit a job with the same settings.

**Cause** (read). A restore leaves a keeper out only once fragments have taken all of its room. Values that it must hold whole then end `Full`, which fails the restore.
