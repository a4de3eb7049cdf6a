# A node that is out for a link that drops large packets has its speed tested for ever

Rank: 3. Status: fixed. Tests: `sim.Faults/LastingCut.SoItIsInSmallerJobsAndInTwoDomains`.

**Found by** a model that ran the test of a lasting cut on jobs of other shapes, after [detours](../detours.md) were built. It was shown in the simulator only.

**How it showed.** Idle jobs of 5 to 24 nodes sent 15 to 18 GB in 20 s, on simulated links of 25 Gbit/s.

**Cause** (inferred; the fix bears it out). The node's proof needs a full-sized probe to pass, and two tests of its speed. The probe never passed. But the proof went on asking for those tests, in which healthy nodes echo a stream.

**Fix.** After 30 s of asking for the probe, the proof asks for no test of speed until the probe has passed. The same jobs of 5 and 8 nodes then sent under 2 MB more than without the fault.

A first try stopped them after four asks. Returns after short faults then took too long for two tests in `sim.Seeds/BadLinks`.

**Cost.** If the link is mended later than that, the two tests come one after the other.

A second try asked for the probe before the tests of speed, and so failed `AMachineThatCannotCarryItsLoadLeavesOnce` in 1 of 12 seeds: a slow node came back. The order is as it was.
