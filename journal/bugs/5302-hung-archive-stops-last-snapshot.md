# An archive whose file system hangs stops every later save, though the snapshot directory is sound

Rank: 1. Status: fixed. Tests: `cases.snapshots.hung_archive_stops_last_snapshot`, `cases.snapshots.hung_archives_shut_out_other_saves`, `replication.CutsTest.SavesThatHaveAllTheirCutsLeaveSomeToEachMoreUrgentKind`.

**Found by** a model testing snapshots, in release 0.7.0.

**How it showed.** One prefix was saved to a disk whose syncs hung. The job could then save nothing anywhere, and ended unsaved. By reading, 64 such saves also shut out the emergency save.

**Cause.** A rank had one writer for all saves but an emergency one, and a range 64 cuts for all.

**Fix.** A rank has a writer for each parent directory, up to four. One more is kept for the job's own saves, and one more for an emergency save. Cuts are reserved likewise. See [the decision](../lanes-for-saves.md).

**Cost.** Up to four more threads. The limit on disk traffic is now for each writer.
