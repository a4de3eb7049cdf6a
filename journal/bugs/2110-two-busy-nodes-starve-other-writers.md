# With no fault, two nodes that keep putting blocks in one range shut all other writers out of it for good

Rank: 2. Status: open. Tests: `cases.overload.two_busy_nodes_starve_other_writers`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** With no fault, two nodes that keep putting blocks in one range shut all other writers out of it for good.
A job has 200 nodes and default settings. On each of two nodes, eight writers overwrite one key with blocks of 1 MiB, one at a time, as fast as the node's link of 200 Mbit/s allows. All of those puts succeed. A third rank, with an idle link, puts 256 KiB on another key of that range. Its puts end Unavailable for as long as the two go on, although the range's holders and keepers are nearly idle.
Breaks docs/api.md (the oldest calls go first) and docs/guarantees.md (every key is writable within 30 s, here with no node dead).
With --control only one of the two writes. Needs root, ip, tc, nsenter and 4 GB.

**Cause** (shown: with HOLDFAST_LINKS=400, which lifts the limit, nothing fails): with over 192 ranks BlockRoom::fits (src/replication/block_room.cpp) lets two nodes write to a range at once. A block from a node that has a place always fits, so BlockRoom::ask and review grant it past older ones. A node whose blocks overlap never lets go.
