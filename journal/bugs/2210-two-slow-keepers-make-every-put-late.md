# Two keepers on slow links make every large put of their crew late

Rank: 3. Status: fixed. Tests: `sim.SlowPair.OfKeepersIsLeftOutOfAStripeThatIsSafeWithoutIt`, `sim.SlowPair.GivesUpMemoryToAHealthyWriterAndStillEnds`.

**Found by** a model fixing [bug 2118](2118-two-slow-writers-shut-range-for-long.md), in the simulator only.

**How it showed.** A healthy writer got its place at once, and its put of 8 MiB still ended `Unavailable`. The two slow writers were also keepers of the stripe.

**Cause.** A scatter that was safe left out silent keepers, and the last one. It waited without bound for two that were slow but kept answering.

**Fix.** It waits 0.4 s for them, and longer on a busy processor. They may still get their fragments for 2 s after the put.
A stripe that is not safe without them must still wait, until they are suspended as slow.

**Cost.** A block that two keepers never get is rewritten later.
