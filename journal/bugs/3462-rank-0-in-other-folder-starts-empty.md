# With a relative snapshot directory, a job starts empty if rank 0's node lacks the mount

Rank: 1. Status: fixed. Tests: `cases.series.rank_0_in_other_folder_starts_empty`.

**Found by** a model testing the fixes of series, starts and restores.

**How it showed.** The job had `HOLDFAST_SNAPSHOT_DIR=saved`. Rank 0 could not enter the working directory, and ran in another, as Slurm has a task do. `open` succeeded, and a rank that saw the snapshot got "not found" for a saved key. It showed in 4 of 4 runs and 0 of 2 controls, and at 1a94ae0c too. The promise: each run carries on from the last.

**Cause** (read). `furthest_extents`, the fix of bug 3183, heeds only ranks whose absolute path is rank 0's.

**Fix.** Ranks also compare their paths relative to their working directories.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** `open` fails if ranks have working directories of their own, and another's relative series goes further than rank 0's.
