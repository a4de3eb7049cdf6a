# Two writers on slow links keep all other blocks out of a range for as long as their own take: 20 s here

Rank: 3. Status: fixed. Tests: `cases.overload.two_slow_writers_shut_range_for_long`, `sim.SlowPair.GivesUpMemoryToAHealthyWriterAndStillEnds`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** Two writers on slow links keep all other blocks out of a range for as long as their own take: 20 s here.
A job has 200 nodes and default settings. Two nodes can send only 4 Mbit/s, and each puts one block of 8 MiB on one key, with retry_for. Neither holds that key's range. Until they are done, every put of a block by a healthy rank, on another key of that range, ends Unavailable. Neither slow node is suspended, and `status` says SAFE. The outage grows with the block and the slowness, up to retry_for.
Breaks the manual (a slow link delays only its own calls) and docs/recovery.md (a slow node that holds up calls is suspended in about 5 s). It is the remainder of bug 1857, for which the known issues admit 2 s: that is true only without retry_for.
With --control only one of the two writes. Needs root, ip, tc, nsenter and 4 GB.

**Cause.** Two nodes write to a range at once, a place was kept until the write's deadline, and a node counted as slow only once a block of its had ended.

**Fix.** A block counts towards the two nodes only for its first 0.8 s. After 2 s it also gives up its memory if a prompt node needs that, unless it is the oldest such block
([places-by-age.md](../places-by-age.md)). In the case no put of the healthy rank fails now, and both slow puts succeed.

**Cost.** A put that gave up its memory starts again, with the fragments that had arrived.
