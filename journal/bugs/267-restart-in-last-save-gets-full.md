# A rank that was restarted during the last save got `Full` from a store with ample room

Rank: 1. Status: fixed. Tests: `cases.snapshots.restart_in_last_save_gets_full`.

**Found by** a model that tried to break the fix of [bug 260](260-one-death-costs-last-snapshot.md). It came with that fix, and was never released.

**How it showed.** In a job of three nodes, the last worker was killed and respawned. Its puts ended `Full` until all copies were made.

**Cause.** The seal had made the lists thin, and a thin list meant that no rank has room. I had forgotten that a seal can be lifted.

**Fix.** The view records why a list is thin. One that was thinned for the save refuses writes as if it did not serve, and its copy is urgent. It answers `Full` only once repair has found no room.

**Cost.** None is known.
