# With one link cut between two nodes of a large job, gets of 60 KB fail for many seconds on end

Rank: 2. Status: open. Tests: `cases.links.cut_link_fails_gets_in_safe_job`.

**Found by** a model testing the core, with faults that last.

**How it showed.** A job had 26 nodes of 8 ranks. One link was cut, between two nodes that all others reached. Nobody was suspended, and `status` said `SAFE`.
Each rank of one end got eight values of 60 KB from the other, in eight threads. Every get of some key failed for 11 s on end (3 of 3 runs, 0 of 3 controls).
In one longer run, two of the eight ranks got next to nothing for 40 s; in two others no outage passed 15 s. In other runs, repeated gets of 100 bytes failed for 8 s, and a lone one of 300 KB for 22 s.
With one thread a rank, gets of 60 KB did not fail. A bad link is to get one end suspended, or be routed around.

With [detours](../detours.md) the longest outage is 9 to 10 s (2 runs). In the 24 threads whose gets were read one by one, none failed after the first 12 s.

**Cause.** Not proved. The fault is found too slowly. A reader seems to have only one such get out at a time, and each finds out about one link of the 64 between the two nodes.

**Tried,** and not kept, as the case allows 5 s:

| Change | Longest outage |
|---|---|
| A rank that takes a hop takes it for all ranks of the peer's node | 8 and 7 s |
| That, and a primary checks a link as soon as an answer is lost on it | 7 s, twice |

So the wait seems not to be at the primary. The next suspect is a reader's first hop on the far node: each contact there has its first loss forgiven. Counting losses by node has not been tried.
