# Hot keys: merged reads, and a tree for blocks

All figures here are simulated: `holdfast sim --scale --hot-keys`, 16,000 ranks, 25 Gb/s a node.

## Small reads and waits

Routes to a key converge, so each hop keeps one request upstream for a key and lets later arrivals
share the *next* one. Sharing the one already out would be wrong: its answer may be older than a
write that was acknowledged before the later get began. Waits use the same mechanism unchanged. A
waiter that arrived after the upstream wait was sent gets a request of its own when that one fires,
which costs one round trip and spares a second set of rules.

Writes are not merged. They share packets on the links and rounds at the primary, and 16,000 ranks
waiting for a key and then racing one `put_if` were all answered in 21 ms.

## One block for everyone

The guess was that merging would also make a tree for large values, since a hop that merges fans the
answer out itself. It makes a poor one. Each of the primary's 125 neighbours first forwards a lone
get, whose answer goes straight to its origin, and only then merged ones, so the primary sent the
block about 500 times. The slowest of 16,000 gets of 8 MB took 1.68 s, and at 100,000 ranks 63% of
them failed. A job of one hop has no merging at all.

Caching the block at hops and answering "unchanged" would have cut that to 125 sends, and still done
nothing for one-hop jobs. Instead the sender now notices when one value is asked for faster than
2 GB/s, lets the answers gather while its port is busy, and sends three copies, each with a third of
the remaining askers. Each receiver does the same. Holding back an answer that is already confirmed
is always linearizable, so the tree needs no rule of its own. The slowest get fell to 134 ms.

The price is that a rank in the tree can fail or be slow. A view with a suspension therefore wakes
every call whose answer was announced but has not come.
