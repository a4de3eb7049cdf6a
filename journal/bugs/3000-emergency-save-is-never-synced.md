# The save after a batch node is set down reported success, and was never synced

Rank: 1. Status: partly fixed. Tests: `cases.snapshots.emergency_save_appears_before_its_sync`, `cases.snapshots.emergency_save_is_never_synced`.

**Found by** a model reviewing the fix of [bug 2035](2035-slow-save-is-cut-short-by-killwait.md), which caused it. No release has it.

**How it showed.** The manual's promise that a snapshot is synced had gained an exception. Even with a quick disk and all of `KillWait` left, no rank synced its file.

**Cause.** To outrun the kill, that save left the syncs out, where it only had to put them off.

**Fix.** It is published first. Then each primary syncs its file, and the saver syncs every file, the directory and its name, and checks the lengths. Only then does it report success. The case fails before and passes after.

**Cost.** On a slow disk the ranks live until the kill, and `launch` announces no save, though the next run finds it.

**Open**, as this one directory appears before it is synced. The first test shows that. If a node crashes in between, the next run passes over the snapshot, or fails with its name.
These ways were weighed, and not built:

| Way | Why not |
|---|---|
| Keep the partial name until the sync, and let the next run publish it | After a kill, every reader until that run would get older data, and the manual lets users delete what is partial |
| Publish it under a third name that readers accept, and rename it once synced | They would load the same unsynced files. The rename would fail a reader that had begun, and scripts that look for `snapshot-NUMBER` would get older data |
