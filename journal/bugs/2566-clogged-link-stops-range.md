# A link that drops large packets only towards a follower can stop a range for good

Rank: 2. Status: fixed. Tests: `sim.Faults/LastingCut.SoItIsInSmallerJobsAndInTwoDomains`.

**Found by** a model that ran the test of a lasting cut on jobs of other shapes, after [detours](../detours.md) were built. It was shown in the simulator only.

**How it showed.** In a job of five nodes, one put of 40 KB left every later call on its range failing, on all ranks. Nobody was suspended. In a job of six, a `leave` hung.

**Cause** (inferred; the fix bears it out). The primary sends its large round first on each new connection, so no small probe passes either. The follower's own bytes still arrive. A path test called that unclear, as a node that loses packets looks the same.

**Fix.** If a check has found a detour to the follower, its hop vouches for it. If the hop's own path then loses nothing, the primary complains of a link that drops large packets.

**Cost.** None known.
