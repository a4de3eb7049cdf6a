# One node whose reads hang makes the restore time out on every rank

Rank: 2. Status: fixed. Tests: `cases.snapshots.one_hung_disk_fails_restore`.

**Found by** a model testing the operator's tools.

**How it showed.** The reads of one of nine servers hung. The others ended with `only 8 of 9 shares of the snapshot were loaded`, in 3 of 3 runs and 0 of 2 controls. A restore is to outlive failing ranks, and a save does outlive such a node.

**Cause.** `loader_of` in `src/membership/view/restoring.cpp` moves a share only if its rank is not up, and a rank whose reads hang stays up.

**Fix.** After each quarter of `HOLDFAST_TIMEOUT` with no progress, a rank of one more node loads each share that is left. Loading a share twice changes nothing, so this needs no verdict on the first loader. The case fails before and passes after.

**Cost.** A hang delays the start by that quarter. The hung rank's own `open` returns only when its read does.
