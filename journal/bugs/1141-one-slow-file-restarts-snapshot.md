# One slow file made the whole snapshot begin again each minute

Rank: 2. Status: fixed. Tests: `snapshot.Save.AStalledOrFailingPrimaryCostsNoNewCut`, `snapshot.Save.AStalledPrimarysFileIsUsedIfItIsFinishedFirst`, `snapshot.Save.ALastSnapshotWritesAgainOnlyTheRangesThatChangedWhenItsCutIsLost`, `replication.CutsTest.ASecondReaderSeesTheSameInstantUntilMemoryIsShort`.

**Found by** a model testing snapshots.

**How it showed.** Another range's file took 70 s in each try, and each try was thrown away after 60 s.

**Cause.** A cut could be read only once, so the asker needed a new one to write a stalled range itself.

**Fix.** It writes that range from the same cut, and the first file to be finished is used. See [slow-saves.md](../slow-saves.md).
