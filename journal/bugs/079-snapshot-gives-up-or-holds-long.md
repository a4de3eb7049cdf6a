# A job whose primaries kept changing gave a snapshot up after 32 cuts, and a slow job holds writes for over 200 ms

Rank: 3. Status: partly fixed. Tests: `snapshot.Save.OutlastsAnyNumberOfFailoversButNotCutsThatAreLostWithoutOne`, `cases.snapshots.slow_job_holds_writes_longer`.

**Found by** reading the code and the manual's history.

**Cause.** Only a range's primary keeps its cut, so each change of primary means a new one, and those were counted. And no range may change between the cut's two passes,
so the hold must last as long as the slowest range takes to answer twice.

**Fixed.** A cut that is lost while any range changes is no longer counted, so the save ends with the first calm spell. It logs every 32nd try.
Since bug 3763 a cut also outlasts its primary's suspension.
During the last save, leavers stay and repair waits, so that primaries change only by failing.

**Still open.** A job whose passes always take over 200 ms holds writes for up to 1.3 s. With the shorter hold it could never save under load.

**Why 200 ms cannot be kept.** A snapshot that has a write has every write that was acknowledged before that one began, even if the two callers spoke only through MPI.
Say that ranges A and B each have a caller close by, and that every message between them, or from the saver, takes over 200 ms. One of them, say A, fixes its cut first, and B may hear of the cut 200 ms later.
If A acknowledges a write in between, its caller can tell B's, whose write B then takes into its own cut. The snapshot has the second write without the first. So A must hold its write until B has heard, or no snapshot is made.

| Way round | Why not |
|---|---|
| Mark each write, as Chandy and Lamport do | The marks do not travel in the program's own messages |
| Keep all versions for a while, and choose the instant afterwards | The order of those two writes shows only on clocks, about which the store assumes nothing |
| Have the saver order all writes for a while | Each then waits for the same slow messages |
| Give the snapshot up, as the first release did | An overloaded job would reach its time limit unsaved |
