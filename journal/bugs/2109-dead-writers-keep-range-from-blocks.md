# After 5% of the nodes lose power, a range that lost no holder takes no block for about 50 s

Rank: 2. Status: fixed. Tests: `cases.overload.dead_writers_keep_range_from_blocks`, `sim.DeadWriters.HoldNoPlaceOnceTheyAreSuspended`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** After 5% of the nodes lose power, a range that lost no holder takes no block for about 50 s.
A job has 200 nodes in chassis of ten, and default settings. The ranks of one chassis keep putting blocks of 4 MiB on one key, with retry_for=60 as the manual advises. That chassis loses power, and is suspended at once. Every put of a block by a healthy rank, on another key of that range, then ends Unavailable, also after `status` has gone back to SAFE. Each pair of dead writers costs 9.6 s.
Breaks docs/guarantees.md (every key is writable within 30 s) and CHANGELOG.md. The known issue 1857 admits 2 s, for two nodes.
With --control the chassis has finished its puts when it loses power. Needs root, ip, nsenter and 4 GB.

**Cause.** The primary kept a write whose origin was to code it, even when the view had that origin down, and with `retry_for` it did not expire. So each dead writer got one of the two places in turn, was awaited for 6.4 s, and was then pulled from for 3.2 s.

**Fix.** The primary refuses a write whose origin was to code it, as soon as that origin is suspended. One that still runs offers it again, and is pulled from.
An origin that is silent but not suspended loses its turn after 0.8 s ([places-by-age.md](../places-by-age.md)). The case's put now succeeds after 0.3 s.

**Cost.** A rank that is suspended in the middle of a scatter sends its block once more.
