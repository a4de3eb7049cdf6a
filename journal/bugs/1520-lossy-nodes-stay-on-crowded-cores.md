# 1520: On crowded cores, nodes that lost 30% of their packets stayed in

Rank: 2. Status: fixed. Tests: `cases.overload.repeated_call_starves`, `sim.Seeds/BadLinks.LossyNodesLeaveAsSoonWhereAllRanksWaitForCores`.

**Found by** CI.

**How it showed.** A repeated put of 8 bytes waited for up to 26 s, with no node dead.

**Cause.** The speed test compared times and rates, which waits for a core had made alike for all nodes. And the council's seats outbid each other when its first seats were the lossy ones.

**Fix.** TCP's counts choose the suspects, and the seats agree on a chair that is not slow: see [lossy-nodes.md](../lossy-nodes.md).
