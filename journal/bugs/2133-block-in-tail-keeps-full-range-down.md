# A large value in a range's tail keeps it down, if no rank has the memory for it

Rank: 2. Status: open. Tests: `sim.LastCopies.AreReadThoughNoOtherRankHasMemoryForTheTail`.

**Found by** the seeds from 3×10^15, in the simulator only. 46 of 20,000 reach it.

**How it shows.** A range falls below the floor just after the put of a large value. Its missing holders may still run, and the system gives no other rank the memory for that one value. The range is `Unavailable` until they return, memory is freed, or `recover` names them. The log says so. Nothing is lost, and the last snapshot is made.

**Cause.** The tail may have been acknowledged, so members that keep the log must take it whole. Going on without them is [bug 2004](2004-full-job-drops-firewalled-holders.md).

Seeds 3000000001003945 and 3000000002068394 are of the same kind, and fail. There a listed holder has no memory for the tail's value, so the tail never commits. It was not traced further.
