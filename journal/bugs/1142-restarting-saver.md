# While rank 0 kept restarting, the job saved nothing and logged no failure

Rank: 1. Status: fixed. Tests: `cases.snapshots.restarting_saver_stops_all_saves`.

**Found by** a model testing snapshots.

**How it showed.** Rank 0 was killed every 1.2 s, and a save took 2 s. None was finished.

**Cause.** The lowest rank that was up saved, so each restart took the role back.

**Fix.** A rank that has never been down comes first. See [slow-saves.md](../slow-saves.md).
