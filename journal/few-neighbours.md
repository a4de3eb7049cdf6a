# A node talks to few nodes

This supersedes "A rank's preferred contact" in [routing.md](routing.md) for jobs of over 512 nodes, and "Gathering" in [startup.md](startup.md).

## The problem

The link budget is for a rank, but the neighbour table is for a node, and Linux's holds 1,024. Each plane shuffled the nodes differently, so a node's eight ranks had 251 links each to
unrelated nodes. At start-up every rank polled rank 0, and a recovery without a council had its proposer dial every survivor.

## Routing

Figures are the most nodes that one node's contacts and fellow holders are on, in or out, its own included, from the real routers:
`kademlia_test --gtest_filter='*ReachFewNodes'`. Heartbeats and the council add a few dozen. Chassis have 64 nodes.

| Nodes x ranks | Before | Sections, contacts by column | And columns spread, lines stretched (kept) | Kept, after a chassis is lost | Sections of 250 instead |
|---|---|---|---|---|---|
| 2,000 x 8 | 1,339 | 245 | 245 | 341 | 508 |
| 2,003 x 8 | 1,343 | 307 | 345 | 387 | 469 |
| 2,000 x 6 | 1,031 | 709 | 443 | 464 | 509 |
| 2,000 x 12 | 1,767 | 662 | 448 | 533 | 460 |
| 2,000 x 32 | 1,772 | 140 | 140 | 414 | 257 |
| 4,000 x 8 | 692 | 263 | 225 | 239 | 225 |
| 2,000 x 4 to 12 | 1,516 | 896 | 651 | 706 | 639 |

- **Sections come first in the ID, and planes second.** Cutting every plane into the same 16 blocks lines up with the routing blocks only if the ranks of a node are a power of two.
  With sections on top, a block lies inside one section for any shape.
- **Sections alone are not enough.** They bound the last hop, but a contact was the rank at the same offset, and each plane's shuffle gives a node another offset. By estimate that leaves about 900 nodes.
  So each block is lined up by the node's column, which is the same in all planes.
- **Columns alone would be too few.** A rank's 127 contacts would be on 16 nodes, and each view would leave through those, eight copies a node. Each plane permutes runs of 8 columns, which
  costs 105 nodes and puts every contact on a node of its own.
- **With 6 or 12 ranks a node** a block has only some of a section's groups. Giving a group's nodes columns far apart makes any few groups cover the columns evenly, and stretching the shorter line over the longer keeps
  positions from drifting.

Two wrong guesses. Shuffling the groups before cutting left chassis uneven among the sections, so a lost chassis was rebuilt on 1,175 nodes; dealing them gives 1,335, against 1,273 before.
And with columns in node order, the same column of every section was in the same few chassis: a loss raised the reach to 431 instead of 341.

Nothing else moved at 16,000 ranks: 251 links, two hops, all contacts symmetric, the same replica sets and odds, and a lost node rebuilt on 37 others. A rank keeps 200 KB more, by count. Jobs of up to 512 nodes have
the IDs and contacts that they had. Snapshots do not depend on IDs.

A separate ID for routing, ordered by node, would have been simpler, but then the buckets would no longer lead to a key's holders. Nodes with very different numbers of ranks still miss 512, though they fit the table.
So does a node that moves large values, which go straight to any primary.

## Start-up

A rank knows only rank 0's address, so something else must tell it another.

| The job meets by | A rank finds its collector |
|---|---|
| A directory | In a file that the collector writes: 125 files at 16,000 ranks, not one for each rank |
| An all-gather | By one more all-gather, of 18 bytes a rank |
| A rendezvous | In rank 0's first answer. So each host still calls rank 0 once, and only the polling goes |

A collector holds its callers' connections until rank 0 has answered the batch, and keeps no state. A collector that cached answers would have needed its own rules for a failure, a
duplicate rank and a restarted rank 0. If it is missing, its ranks go to rank 0 after a while, so that the error still names just the missing rank.

Rank 0 hears from 252 ranks of 16,000, by count. The tests show that a collector's ranks register with no way to reach rank 0. It has not run on over 1,024 hosts, and namespaces on one machine share one neighbour table.

## Recovery

The proposer asked 128 voters every 40 ms. Two phases among 16,000 take 10 s at that pace, and the call has 2 s, so by arithmetic a job of over about 2,400 survivors could not be recovered at all.

It now asks one rank of each block of up to 128 IDs, which asks the others and merges their votes. At 16,000 ranks that is a home block, whose links are open. The last 128 voters are asked directly, so the
list of those that did not answer is exact. A voter checks that it listens to the proposer, and not only to the canvasser. Seeds have at most 128 ranks, so we ran 6,000 with blocks of 3, which canvassed in four of five. One failed, for a fault that the simulator had aimed at a dead process.
