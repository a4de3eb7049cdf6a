# A busy node was suspended as slow before its work had been measured

Rank: 3. Status: fixed. Tests: `sim.Seeds/BadLinks.AMachineThatCannotCarryItsLoadLeavesOnce`, `sim.Seeds/BadLinks.AMachineThatKeepsDroppingLeavesAsSlowAndNotAsSilent`, for the last paragraph. The first cause has no test of its own.

**Found by** runs of an overloaded job with two machines of half speed, most of which suspended one of their nodes.

**Cause.** Two late answers made a node late, but it takes three to measure what it did while a probe waited. With no reading, it seemed to do nothing.

**Fix.** A node is not judged without a reading.

Shorter queues then showed two ways in which a slow node was cleared. What it had done before its fault began counted for it, so readings now start again after the first late period.
And on a tunnel, a lossy node went only if a mean wait happened to reach 400 ms. It now also goes if two probes take a timeout of TCP's on a link that has no queue.
