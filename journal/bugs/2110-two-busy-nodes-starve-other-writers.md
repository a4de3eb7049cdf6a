# With no fault, two nodes that keep putting blocks in one range shut all other writers out of it for good

Rank: 2. Status: fixed. Tests: `cases.overload.two_busy_nodes_starve_other_writers`, `replication.Places.NodesWhoseBlocksOverlapLetAThirdIn`, `replication.Places.SmallBlocksPassALargeOneButLeaveItItsRoom`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** With no fault, two nodes that keep putting blocks in one range shut all other writers out of it for good.
A job has 200 nodes and default settings. On each of two nodes, eight writers overwrite one key with blocks of 1 MiB, one at a time, as fast as the node's link of 200 Mbit/s allows. All of those puts succeed. A third rank, with an idle link, puts 256 KiB on another key of that range. Its puts end Unavailable for as long as the two go on, although the range's holders and keepers are nearly idle.
Breaks docs/api.md (the oldest calls go first) and docs/guarantees.md (every key is writable within 30 s, here with no node dead).
With --control only one of the two writes. Needs root, ip, tc, nsenter and 4 GB.

**Cause.** With over 192 ranks two nodes write to a range at once. A block from a node that had a place always fitted, so it passed older ones, and a node whose blocks overlapped never let go. With `HOLDFAST_LINKS=400`, which lifts the limit, nothing failed.

**Fix.** A block passes an older one only if that would fit beside all that have passed it ([places-by-age.md](../places-by-age.md)). The same rule covers memory,
where a stream of small blocks could keep a large one out for good.

**Cost.** While a third node waits, only one of the two that write may add to its blocks.
