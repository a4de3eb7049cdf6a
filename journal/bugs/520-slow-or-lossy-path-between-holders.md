# If only the path between two holders was slow or lossy, their ranges' large puts failed for good

Rank: 2. Status: fixed. Tests: `cases.links.slow_pair_fails_large_puts_for_good`, `sim.Seeds/BadLinks.OneEndOfALossyPathBetweenHoldersLeaves`.

A model testing the core gave the path from a primary to one follower 10 Mbit/s, or 20% loss. Most or all puts of a few MB failed, and nothing was logged. It is a variant of [bug 354](354-large-packets-dropped-between-two.md).

**Cause.** The council wants two nodes to call one slow. A path test put the fault between its two ends only if its first, small probe never came, and nothing else was lost.

**Fix.** The third node also reports a test of the rate that passed. If it vouches for the suspect, the second late probe of any size counts as a fault between the two, and one end is suspended.
So does a second test that lost small probes too, if the path to the third node lost none. Without that part, a lossy path took 10 to 31 s to act on; with it, 10 to 13 s.

**Cost.** As with any cut, a range can stall until it is copied. Over a lossy path the node may pass its test by luck: in 2 of 4 runs it returned after 20 s, and has to be found again.
