# A node that can neither take nor make connections fails calls on its large values, in a `SAFE` job

Rank: 2. Status: open. Tests: `cases.links.node_without_dials_either_way_fails_puts`.

**Found by** a model testing the operator's tools.

**How it showed.** In a job of 208 ranks, one node dropped new connections both ways. A put and a get of 60 KB still failed after 30 s of repeats in 1 of 3 runs, and the other two runs took about 18 and 25 s longer than the 2 controls, which passed. In a fourth run the put still failed at its limit of 15 s. It showed in one run at 1a94ae0c too. The promise: a bad link gets one end suspended, or is routed around.

**Cause** (read, not proved by a fix). It is what is left of bug 2504, as dialing back cannot help. Probably only few of the hops that are tried have an open link for large values to that rank.
