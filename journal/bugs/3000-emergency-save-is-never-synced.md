# The save after a batch node is set down reported success, and was never synced

Rank: 1. Status: fixed. Tests: `cases.snapshots.emergency_save_is_never_synced`.

**Found by** a model reviewing the fix of [bug 2035](2035-slow-save-is-cut-short-by-killwait.md), which caused it. No release has it.

**How it showed.** The manual's promise that a snapshot is synced had gained an exception. Even with a quick disk and all of `KillWait` left, no rank synced its file.

**Cause.** To outrun the kill, that save left the syncs out, where it only had to put them off.

**Fix.** It is published first. Then each primary syncs its file, and the saver syncs every file, the directory and its name, and checks the lengths. Only then does it report success. The case fails before and passes after.

**Cost.** On a slow disk the ranks live until the kill, and `launch` announces no save, though the next run finds it.

**What still differs from 1a94ae0c.** This one directory appears before it is synced. It could keep its partial name until then, and the next run could publish it.
That was not built: after a kill, every reader until that run would get older data, and the manual lets users delete what is partial.
