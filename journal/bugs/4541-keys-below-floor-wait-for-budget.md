# After a restart, keys that refused writes waited for the background budget

Rank: 2. Status: fixed. Tests: `sim.ReturningDomain.LetsKeysBelowTheFloorTakeWritesAtOnceThoughAQueueLasts`.

**Found by** a model testing the fix of [bug 2113](2113-returning-chassis-takes-down-survivors.md). It was in no release.

**How it showed.** Simulated: one of two domains leaves after an error, so all keys refuse writes. It is started again while each message takes 40 ms longer. After 5 s, 122 of 130 ranges still refused writes.
Breaks docs/guarantees.md: keys serve again as soon as other nodes take their new writes.

**Cause.** All listed ranks are up, so the step that lets a rank join is not urgent. Many copies are missing, so it waited for its turn, which a queue or busy processors put off for up to 128 s.

**Fix.** A range that refuses writes needs no turn. That also goes for one that stores no values for lack of room, which has no test of its own.
