# The save after a batch node is set down reported success, and was never synced

Rank: 1. Status: fixed. Tests: `cases.snapshots.spoiled_emergency_save_is_read`, `cases.snapshots.emergency_save_is_never_synced`.

**Found by** a model reviewing the fix of [bug 2035](2035-slow-save-is-cut-short-by-killwait.md), which caused it. No release has it.

**How it showed.** The manual's promise that a snapshot is synced had gained an exception. Even with a quick disk and all of `KillWait` left, no rank synced its file.

**Cause.** To outrun the kill, that save left the syncs out, where it only had to put them off.

**Fix.** It is published first. Then each primary syncs its file, and the saver syncs every file, the directory and its name, and checks the lengths. Only then does it report success. The second test fails before and passes after.

**Cost.** On a slow disk the ranks live until the kill, and `launch` announces no save, though the next run finds it.

## Why it appears before its sync

No store could do otherwise. Slurm's kill may come before the sync ends, and after it no process is left to rename anything. The kernel still writes the files out.
So either the next run accepts files under a name that they had before their sync, or it loses writes that are on its disk. Which name that is changes nothing:

| Way | Why not |
|---|---|
| Keep the partial name until the sync, and let the next run publish it | That run would load the same unsynced files. Every reader until then would get older data, and the manual lets users delete what is partial |
| Publish it under a third name that readers accept, and rename it once synced | They would load the same unsynced files. The rename would fail a reader that had begun, and scripts that look for `snapshot-NUMBER` would get older data |

If a node crashes in between, its file is spoiled, and no other copy is left. That leads to no false success and no wrong data:

- Success is reported only after the sync.
- This save removes no older snapshot.
- A newest snapshot with a short or missing file is an error that names it, and is never passed over.
- A restore checks each file's hash against the manifest, and the manifest's own checksum.

The first test holds every sync, and kills all processes once the snapshot has appeared. It then empties, truncates, zeroes and removes each file in turn.
The next job must fail with that snapshot's name, or read the last value. While a broken newest snapshot was still passed over, it read the older value and exited with 0.
It replaces `emergency_save_appears_before_its_sync`, which demanded the order that cannot be had.
