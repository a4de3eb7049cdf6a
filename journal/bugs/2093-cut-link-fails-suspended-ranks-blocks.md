# A rank that is suspended for one cut link soon fails most of its gets of blocks from the other end

Rank: 3. Status: fixed. Tests: `cases.links.cut_link_fails_suspended_ranks_blocks`, `sim.Faults/LastingCut.CallsWorkNothingLeaksAndTheIdleJobIsQuiet`.

**Found by** a model testing bad links, at 1a94ae0c.

**How it showed.** All other nodes reach both ends. For about 15 s its gets go round the cut at full speed. From then on each waits about 0.8 s first, and of four that are made together two or three end Unavailable, for as long as the cut lasts.
Promise: docs/recovery.md (a suspended rank's own calls work), docs/recovery.md (bad links are routed around).
--control cuts no link, and reads from the same primary.

**Cause** at 1a94ae0c (read, not traced): the first detour of LinkDetours in peer/link_detours.h ends after 16 s, and only Origin::on_link_broken renews it. That seems not to happen once the link no longer opens at all.

**Fix.** A [detour](../detours.md) ends only when the link has passed a probe, and not after a time. No call is spent on trying it.

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`.

**Cost.** That of [detours](../detours.md#costs).
