# While two nodes keep putting blocks in a range, its other blocks are never repaired, and the next fault loses them

Rank: 2. Status: open. Tests: `cases.coding.two_busy_nodes_stop_repair_of_blocks`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** While two nodes keep putting blocks in a range, its other blocks are never repaired, and the next fault loses them.
A job has 200 nodes in five domains, and default settings. On each of two nodes, eight writers overwrite one key with blocks of 1 MiB, as fast as the node's link of 200 Mbit/s allows. Other keys of that range hold blocks that were acknowledged before. A domain dies. All else is repaired in seconds, but those blocks stay unsafe for as long as the writers go on, in a job that is nearly idle and nearly empty. The script waits 45 s, and then kills a second domain. The blocks are Lost. `status` does say DEGRADED throughout, so this loss is outside the letter of P1.
Breaks docs/guarantees.md (a job outlives a domain unaided: it never gets back to SAFE) and docs/api.md (repair comes first).
With --control only one of the two writes. Needs root, ip, tc, nsenter and 4 GB.

**Cause** (read; it is that of two_busy_nodes_starve_other_writers): Rewrites::write asks BlockRoom for a place as a write from the primary's node. With over 192 ranks, BlockRoom::fits (src/replication/block_room.cpp) lets two nodes write at once, and a node whose blocks overlap never lets go. A range rewrites one block at a time.
