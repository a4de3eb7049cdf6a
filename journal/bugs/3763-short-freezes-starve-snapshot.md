# A snapshot never ended while some node froze for a second every few seconds

Rank: 3. Status: fixed. Tests: `cases.noise.short_freezes_starve_snapshot`, `cases.snapshots.constant_freezes_starve_or_tear_snapshot`, `sim.FrozenCut`, `sim.CutUnderFreezes`, `sim.Cut.NeedsNoMomentWithoutAFailover`.

**Found by** a model testing freezes and repair, at 3d83c52e.

**How it showed.** A save that takes 10.6 s had not ended after 37 s, with one freeze every 2.6 s. Each node froze once, and none died.

**Cause.** A rank dropped its cut when it ceased to be the primary, so every failover threw all files away. And a failover between the cut's two passes spoilt the attempt.

**Fix.** A rank keeps and saves its cut in any role, and later primaries keep the fragments ([short freezes](../short-freezes.md)). A successor can make the second pass ([a cut through failovers](../cut-through-failovers.md)).
