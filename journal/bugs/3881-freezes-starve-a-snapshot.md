# A snapshot never ended while some node froze for a second every few seconds

Rank: 3. Status: partly fixed. Tests: `cases.snapshots.constant_freezes_starve_or_tear_snapshot`, `sim.FrozenCut`, `sim.CutUnderFreezes`.

**Found by** a model testing noise, at 3d83c52e.

**Cause.** A rank dropped its cut when it ceased to be the primary, so every failover threw all files away.

**Fix.** It keeps and saves the cut in any role, and later primaries keep the fragments. See [short freezes](../short-freezes.md).

**Still open.** Taking the cut needs about 200 ms in which all ranges answer, which a large noisy job may never have.
