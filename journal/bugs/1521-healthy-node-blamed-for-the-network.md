# 1521: A healthy node was suspended for a fault of the whole network

Rank: 3. Status: fixed. Tests: `sim.Seeds/BadLinks.NoNodeIsBlamedByChanceWhereAllLoseAFewPackets`, `sim.Seeds/BadLinks.ANodeWhosePortIsOnlyFullIsNotSuspended`.

**Found by** a model that ran the tests of bad links on more seeds, and with less loss.

**How it showed.** Where all links lost 5 to 10% of their packets, some node was suspended as slow in 21 of 30 seeds. So was a node of half speed, just after all links had recovered.

**Cause.** TCP's timeouts made nodes late at random, and a verdict was void only if most peers had lost 5%. And what a node did during the survey was compared with what its peers could do later.

**Fix.** Where most paths lose packets, a node counts as late only if most of its answers are. A suspect must be late once more after its peers' trials.
