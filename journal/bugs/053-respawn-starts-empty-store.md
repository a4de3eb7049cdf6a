# When all ranks crashed together under `--respawn`, an empty store started and deleted every good snapshot

Rank: 1. Status: fixed. Tests: `cases.respawning.respawn_starts_empty_store`, `cases.respawning.launch_respawn_starts_empty`, `users.snapshots`, `batch.Dispatch.EveryMemberGoesBackWithAStoreThatHasResumedFromASnapshot`.

**Found by** a model testing the operator's tools, and a model testing snapshots.

**How it showed.** All ranks aborted in one step and were restarted. They found no keys, saved that twice, and exited with 0.

**Cause.** `open` starts anew over a dead job, and knew nothing of restarts. The snapshot to restore was fixed before the job began.

**Fix.** Rank 0 chooses the snapshot once all ranks have arrived (`api/outset`). If it is a restart, under half of the ranks are in their first life, and the record is of a dead store of the same batch job,
it takes the newest snapshot that this store saved, or was launched from, and says so. With none, the start fails on all ranks, and a mark stops the launcher from restarting them again.
Under `--members` every member then starts again, also one that had finished, since its results went with the store. Rotation is guarded too (bug 61).

**What was tried or considered.** Only refusing the start was the simpler rule, but it ends a 30-hour job that has a snapshot at hand. Having the launcher restart everything needed each launcher to tell a dead store from a slow one,
which `open` already does.

**Cost.** A job whose ranks all die goes back to its last snapshot. One with no snapshot now fails, where it used to go on with nothing.

**What a later tester found in the fix.** Three gaps, each now closed and with a case in `cases.snapshots`.
A job that died before its first save failed, though the snapshot that it started from was whole (`respawn_ignores_restore`).
Ranks that all ended with an error had finished their job, so a launcher of the user's own restarted them into an empty store (`restart_after_errors_starts_empty`). A finished job now counts too, unless this life of rank 0 was in it.
And with the record lost, nothing showed that there had been a store. Restarts then take their batch job's newest snapshot, and outside a batch job they refuse to guess.
Two more went the other way. A respawned rank could not open a private store of its own (`restart_cannot_open_scratch_store`), so the rule now leaves out a store of another size in another directory.
And a new job whose ranks all failed before `open` took the directory's last job for its own (`early_restart_resumes_previous_job`), so `run` now names that one to its ranks. Bug 142 is still open.
