# With one link cut between two nodes of a large job, gets of 60 KB fail for many seconds on end

Rank: 2. Status: fixed. Tests: `cases.links.cut_link_fails_gets_in_safe_job`, `sim.CutReader.FindsACutBetweenTwoNodesOnceForAllTheirRanks`.

**Found by** a model testing the core, with faults that last.

**How it showed.** A job had 26 nodes of 8 ranks. One link was cut, between two nodes that all others reached. Nobody was suspended, and `status` said `SAFE`.
Each rank of one end got eight values of 60 KB from the other, in eight threads. Every get of some key failed for 11 s on end (3 of 3 runs, 0 of 3 controls).
In one longer run, two of the eight ranks got next to nothing for 40 s; in two others no outage passed 15 s. In other runs, repeated gets of 100 bytes failed for 8 s, and a lone one of 300 KB for 22 s.
With one thread a rank, gets of 60 KB did not fail. A bad link is to get one end suspended, or be routed around.

With [detours](../detours.md) the longest outage is 9 to 10 s (2 runs). In the 24 threads whose gets were read one by one, none failed after the first 12 s.

**Cause,** traced in the simulator. The reader's window lets one such get out at a time. Each first try took the cut link, and held the window for 0.8 s, so few calls had time for their repeat by a hop.
A link was checked only after two lost connections, and each of the eight for itself: the first detour came after 3.8 s.

**Tried first,** and not kept, as the case allows 5 s:

| Change | Longest outage |
|---|---|
| A rank that takes a hop takes it for all ranks of the peer's node | 8 and 7 s |
| That, and a primary checks a link as soon as an answer is lost on it | 7 s, twice |

**Fix.** The first of those, and an origin checks a link as soon as a get that met silence on it has had a large answer by a hop. The links to the node's other ranks are checked at their first use.
Checking on the silence alone failed `sim.RepairUnderLoad.RowsAreBackOnTheFloorAboutAsSoonAsOnIdleLinks` and a test of loss on all links. Checking after any answer by a hop failed two others of `sim.Seeds/BadLinks`.

**Test.** The longest outage was 9 s before, and 2 s with the fix as it is now.

**Cost.** A check, of four small probes and one of 12 KiB, after each such get, unless congestion is heavy. Where only one rank's link is bad, the first messages to its node's others take a hop for nothing.
