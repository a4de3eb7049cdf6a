# One node that cannot read the manifest makes the restore fail on every rank

Rank: 2. Status: open. Tests: `cases.snapshots.unreadable_manifest_on_one_node_fails_restore`.

**Found by** a model testing the fixes of how a job ends and resumes.

**How it showed.** One of six servers got `EIO` from every file of the snapshot. The others ended with `rank 5 and rank 0 do not restore the same snapshot`, in 3 of 3 runs and 0 of 3 controls, and at 1a94ae0c too. The promise: a restore outlives nodes that cannot read.

**Cause** (read, not proved by a fix). The fix of bug 2362 covers only the files of ranges. A rank that cannot read a named manifest registers another `snapshot_id` in `OutsetChooser::configure`, which fails the start. `Restore::run` also takes that problem as final, by `Unloadable`.
