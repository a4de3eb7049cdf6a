# Several ranks on one slow node still shut other ranks' blocks out of a range

Rank: 3. Status: fixed. Tests: `cases.memory.slow_node_fills_block_room`, `replication.Places.ABlockThatWaitsForYoungerOnesOfItsNodeHoldsUpNoOtherNode`, `replication.Places.NorDoesOneWhoseShareHasShrunkSinceItWasPassed`.

A model that tried to break the fix of bug 112 ran six slow writers on one node. Each had its own share of the range's room, and each had to be found slow by itself.

Shares of the room, and the windows of slow senders, now go by node. So that several slow nodes cannot do the same, all nodes whose last block took over 1 s share one half of the room. The tester saw the script fail before this change; now 0 of 65 puts fail.
Nodes that turn out slow all at once can still fill the room for the length of their first blocks.

**It showed again.** In one run of CI, while the host withheld a quarter or more of the processor time, six puts in a row failed, for 10 s. `NodeTurns` was suspected, wrongly: it turns a put away after 0.8 s, and these had waited 1.6 s.

**Second cause,** traced. On busy processors the slow node's blocks reach the primary in another order than they began. Two younger ones then took the node's share, and an older one waited for them.
No block may pass an older one unless that fits beside all that have passed it, and those two were counted as having passed. So the older one never fitted, and no block of any node could pass it.

**Second fix.** Only blocks that got their place after the older one came count as having passed it. And its node's share holds back only blocks that would take from that share.

**Test.** In 12 runs at once on four cores, 9 of 555 puts failed before, and one run showed the fault. None of 493 failed after.
