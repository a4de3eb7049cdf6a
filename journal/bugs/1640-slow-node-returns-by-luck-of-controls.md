# A node that was still slow returned, if only one of its controls was fast

Rank: 3. Status: fixed. Test: `cases.links.two_slow_nodes_vouch_for_each_other`.

**Found by** running that case many times, after its set-up had been mended. It failed 4 of 42 runs.

**Cause.** A node stays out if two of four controls are far faster, as one may be faster than is usual. The controls are drawn at random.
In each of the four failures the trace showed one fast control, and the rest as slow as the suspect.
I had first suspected the new counts of lost packets, which can leave a test with no controls. The traces ruled that out.

**Fix.** The examiner keeps the rate at which it found the node slow. Until the node does twice that, one faster control keeps it out.
The case then passed 70 of 70. Both counts are of a copy that leaves out the waits for a mended node's return.

A wider panel would not have been enough: in one failure a control was left out for answering late.
