# A job whose primaries kept changing gave a snapshot up after 32 cuts, and a slow job holds writes for over 200 ms

Rank: 3. Status: partly fixed. Tests: `snapshot.Save.OutlastsAnyNumberOfFailoversButNotCutsThatAreLostWithoutOne`, `cases.snapshots.slow_job_holds_writes_longer`.

**Found by** reading the code and the manual's history.

**Cause.** Only a range's primary keeps its cut, so each change of primary means a new one, and those were counted. And no range may change between the cut's two passes,
so the hold must last as long as the slowest range takes to answer twice.

**Fixed.** A cut that is lost while any range changes is no longer counted, so the save ends with the first calm spell. It logs every 32nd try.
During the last save, leavers stay and repair waits, so that primaries change only by failing.

**Still open.** A job whose passes always take over 200 ms holds writes for up to 1.3 s. With the shorter hold it could never save under load.
A cut that holds nothing needs every write to carry a mark of the cut, as in Chandy and Lamport's, which was not tried. Nor was having followers keep the cut, which would let a save outlive a failover.
