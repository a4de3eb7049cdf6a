# Rotation removed the target of a link that it kept

Rank: 1. Status: fixed. Tests: `cases.snapshots.rotation_removes_target_of_link`.

**Found by** a model testing the operator's tools.

**How it showed.** To go back, the operator linked an older snapshot under the next number. A job that keeps one removed that snapshot before its save. The save failed, and the next run resumed from the snapshot that the operator had gone back from.

**Cause.** The link and its target counted as two.

**Fix.** An entry that is the same directory as one that is kept neither counts nor goes.
