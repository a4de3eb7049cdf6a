# Freezes of half a second kept nodes out for 20 s, and had blocks rewritten

Rank: 3. Status: partly fixed. Tests: `sim.ShortFreezes`, `sim.KeptOutKeepers`, `sim.ABlockOnFewerKeepers`.

**Found by** a model testing noise, at 3d83c52e.

**How it showed.** On 48 nodes that each froze every 10 s, the job sent 10 GB for 1 GB of data. Nothing was lost.

**Cause.** A relapse cost a long probation and tests that filled links, and rewrites did not count keepers that were suspended but ran.

**Fix.** See [short freezes](../short-freezes.md).

**Still open.** Finding a slow node, and taking it back, still fill links for a moment.
