# A node that can neither take nor make connections fails calls on its large values, in a `SAFE` job

Rank: 2. Status: open. Tests: `cases.links.node_without_dials_either_way_fails_puts`.

**Found by** a model testing the operator's tools.

**How it showed.** In a job of 208 ranks, one node dropped new connections both ways. A put and a get of 60 KB still failed after 30 s of repeats in 1 of 3 runs, and the other two runs took about 18 and 25 s longer than the 2 controls, which passed. In a fourth run the put still failed at its limit of 15 s. It showed in one run at 1a94ae0c too. The promise: a bad link gets one end suspended, or is routed around.

**Cause** (read; the fix bears it out). It is what was left of bug 2504, as dialing back cannot help. Only the ranks that the node has sent large values to have an open link for them, and a check drew its hops from all contacts.

**Fix.** In a large job every fourth check, from the third on, sends a full-sized probe by each follower of either end. The first that passes is the hop.
A small probe by one follower of each end was not enough: the put still failed in 1 of 2 runs.

**Test.** The case passed in 6 of 6 runs, three at once, and its calls succeeded after 7 to 8 s.

**Cost.** Up to one probe of 12 KiB for each of those followers, and their dials. Calls fail until the third check.

**Open** for its remainder, [bug 3520](3520-node-without-dials-keeps-values-unreadable.md), which has the test.
