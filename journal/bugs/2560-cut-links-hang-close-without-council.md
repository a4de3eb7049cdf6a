# In a job that has lost its council, cut links keep `close` from returning

Rank: 2. Status: fixed. Tests: `cases.links.cut_links_hang_close_without_council`, `sim.Faults/LastingCut.TheJobClosesWithoutItsCouncil`.

**Found by** a model that listed the messages which use only their direct link, at 1a94ae0c.

**How it showed.** Five of nine ranks are killed. One of the other four reaches the rest, which are cut from each other. `close` returned on none of them.

**Cause.** `RollCall::pass_on` sent the roll to the next rank on the ring once a second, always on the link that was cut.

**Fix.** `Roll` takes a [detour](../detours.md).

**Test.** The case failed at 1a94ae0c, and passed after the fix, with and without `--control`.

**Cost.** Such a close takes a few seconds for each cut on the ring.
