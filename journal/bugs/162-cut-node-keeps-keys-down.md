# One node lost three links, the council suspended the healthy ends, and keys stayed unavailable

Rank: 2. Status: fixed. Tests: `cases.recovery.cut_node_keeps_keys_down_for_good`, `membership.CutPaths.ThoseThatComeOneAtATimeCostTheNodeThatTheyShare`.

**Found by** a model checking records of calls.

**How it showed.** A node of five could reach only one other. Two healthy nodes were suspended, and its keys were down for as long as the
cuts lasted.

**Cause.** Complaints came one at a time, and the council believed the accuser each time. The bad node was then the only one that could copy
its ranges, and it never complained of the learners that it could not reach.

**Fix.** The council also counts the cuts for which nodes are already out, and counts on those nodes' return when it weighs the harm. So the
second complaint takes the bad node. A primary whose range is down now complains of a learner that it cannot reach.
