# While two nodes keep putting blocks in a range, its other blocks are never repaired, and the next fault loses them

Rank: 2. Status: fixed. Tests: `cases.coding.two_busy_nodes_stop_repair_of_blocks`, `replication.Places.ARewriteNeedsNoTurn`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** While two nodes keep putting blocks in a range, its other blocks are never repaired, and the next fault loses them.
A job has 200 nodes in five domains, and default settings. On each of two nodes, eight writers overwrite one key with blocks of 1 MiB, as fast as the node's link of 200 Mbit/s allows. Other keys of that range hold blocks that were acknowledged before. A domain dies. All else is repaired in seconds, but those blocks stay unsafe for as long as the writers go on, in a job that is nearly idle and nearly empty. The script waits 45 s, and then kills a second domain. The blocks are Lost. `status` does say DEGRADED throughout, so this loss is outside the letter of P1.
Breaks docs/guarantees.md (a job outlives a domain unaided: it never gets back to SAFE) and docs/api.md (repair comes first).
With --control only one of the two writes. Needs root, ip, tc, nsenter and 4 GB.

**Cause.** A rewrite asked for a place as a write from the primary's node. With over 192 ranks two nodes write to a range at once, and a node whose blocks overlapped never let go ([bug 2110](2110-two-busy-nodes-starve-other-writers.md)).

**Fix.** A rewrite needs no turn, and counts as the oldest block when it waits for memory ([places-by-age.md](../places-by-age.md)).
The case is now safe 1 s after the first domain dies, or 6 s with [the later pacing of rewrites](../paced-returns.md), and loses nothing with the second.

**Cost.** While a range is repaired, it takes blocks from three nodes at once instead of two.
