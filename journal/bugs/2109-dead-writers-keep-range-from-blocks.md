# After 5% of the nodes lose power, a range that lost no holder takes no block for about 50 s

Rank: 2. Status: open. Tests: `cases.overload.dead_writers_keep_range_from_blocks`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** After 5% of the nodes lose power, a range that lost no holder takes no block for about 50 s.
A job has 200 nodes in chassis of ten, and default settings. The ranks of one chassis keep putting blocks of 4 MiB on one key, with retry_for=60 as the manual advises. That chassis loses power, and is suspended at once. Every put of a block by a healthy rank, on another key of that range, then ends Unavailable, also after `status` has gone back to SAFE. Each pair of dead writers costs 9.6 s.
Breaks docs/guarantees.md (every key is writable within 30 s) and CHANGELOG.md. The known issue 1857 admits 2 s, for two nodes.
With --control the chassis has finished its puts when it loses power. Needs root, ip, nsenter and 4 GB.

**Cause** (read; the time matches, and blocks of 1 MiB, which the primary pulls, show nothing): with over 192 ranks BlockRoom::fits lets two nodes write to a range at once, oldest first. CodedWrites (src/replication/ coded_writes.cpp) keeps a write whose origin was to code it even when the view has that origin down, and with retry_for it does not expire. So each dead writer gets its place in turn, is awaited for kOriginSilence (6.4 s), and is then pulled from for 3.2 s more.
