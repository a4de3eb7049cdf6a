# After the loss of a domain, a snapshot that can no longer succeed keeps blocks unsafe and keys unwritable

Rank: 2. Status: fixed. Tests: `cases.snapshots.doomed_snapshot_keeps_blocks_unsafe`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** Sixteen ranks hold blocks that fit after the loss of a domain. A snapshot begins on a slow disk, and the job overwrites each block once. Then a domain dies, with the cuts of its four ranges, so the snapshot must begin again. But the other ranges go on writing their files to the end, and their keepers hold the old fragments meanwhile. For that long repair has no room: blocks stay unsafe, and new keys and overwrites of the same size end Full.
Promise: docs/guarantees.md (every key is writable within 30 s), docs/snapshots.md (a snapshot begins again if a rank fails), and docs/settings.md (the last fifth of the budget is for repair too).

**Cause** (read): Reads::tick gives a cut up only when the system refuses memory, even if a rewrite of an unsafe block needs the room (Keeper::fits). And a new primary reports its lost cut only once its one writing thread has finished its own range (SnapshotWriter::Worker::work in src/snapshot/writer.cpp), so the old cuts are not released. The control saves no snapshot. It needs a C compiler, for the slow disk.

**Fix.** When a range answers in a new generation, the saver asks at once whether it still has the cut. If not, it releases every range's cut and begins again.

**Test.** The case fails at 1a94ae0c. With the fix, 35 s after the loss no block was unsafe, and no put ended `Full`.

**Cost.** One call for each range whose generation changes during a save. The memory that a snapshot holds while it can still succeed is another bug, shown by `snapshot_makes_coded_store_full`.
