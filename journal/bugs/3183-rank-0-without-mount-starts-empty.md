# If rank 0's node has not mounted the series' file system, the job starts empty

Rank: 1. Status: fixed. Tests: `cases.series.rank_0_without_mount_starts_empty`.

**Found by** a model testing the fixes of series, starts and restarts.

**How it showed.** Rank 0 saw an empty, writable mount point where the others saw the series. `open` succeeded, and a get gave "not found" for a saved key, in 4 of 4 runs and 0 of 4 controls, and at 1a94ae0c too. On another rank's node the same fault fails the restore on all ranks. The promise: each run carries on from the last.

**Cause.** `OutsetChooser` created the directory on rank 0, and took it for a first run. The other ranks registered only that they name a series, not what they see in it.

**Fix.** Every rank [registers the highest number that it sees](../who-chooses-the-outset.md) there. If the chooser sees less, the start fails on all ranks, and names both. The case fails before and passes after.

**Cost.** One listing of the series on each rank as it starts.
