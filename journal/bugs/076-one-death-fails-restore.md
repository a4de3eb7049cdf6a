# One death failed a restore that was slow, or of a full store

Rank: 3. Status: fixed. Tests: `cases.snapshots.restore_times_out_while_advancing`, `cases.snapshots.full_restore_fails_if_rank_dies`.

**Found by** a model testing snapshots.

**How it showed.** The others timed out while the dead rank's share was being loaded; or all ended with "does not fit".

**Cause.** Only a finished share counted as progress. And the dead rank's copies were all made again while the ranges were nearly empty, which took the room.

**Fix.** Loaders report a step through the view, about eight times in a timeout. During a restore, repair makes only the copies that a range needs to serve.

**Cost.** After a death in a restore, ranges stay a copy short until it ends.
