# One node that may not enter the snapshot's directory makes the restore fail on every rank

Rank: 2. Status: fixed. Tests: `cases.snapshots.node_that_cannot_enter_snapshot_fails_restore`.

**Found by** a model testing the fixes of series, starts and restarts.

**How it showed.** One of six servers got `EACCES` from the directory. The others ended with `rank 5 and rank 0 do not restore the same snapshot`, in 4 of 4 runs and 0 of 4 controls, and at 1a94ae0c too. The promise: a restore outlives nodes that cannot read.

**Cause.** The constructor of `OutsetChooser` ignored the error of `exists(manifest)`, and so took the snapshot for a series. That rank registered `kNewestInSeries`, and never came to the fix of bug 2762.

**Fix.** A rank that cannot tell registers that it could not read, which agrees with a snapshot and with a series. The case fails before and passes after.
