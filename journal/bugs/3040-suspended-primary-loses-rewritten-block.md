# A block is lost if its range changes while the primary has the last copy for a rewrite

Rank: 1. Status: fixed. Tests: `cases.recovery.suspended_primary_loses_rewritten_block`, `sim.LastCopyInRewrite.OutlastsAChangeOfTheList`, `sim.LastCopyInRewrite.IsNotLostWhileItsPrimaryIsSuspended`, `sim.LastCopyInRewrite.IsReadAndCountedWhileNoRewriteFits`.

**Found by** the case of [bug 2012](2012-reset-erases-rewritten-block.md), in 2 of 10 crowded runs. It had been eased to begin such a run again.

**How it showed.** Seven of sixteen keepers died, four of them after the primary had gathered the block. The primary was then suspended as slow. The block never came back, though that rank ran on.

**Cause.** The gathered block belonged to `Primary`, which ends with its generation.

**Fix.** `coding/whole_blocks` keeps it for the rank, until its head is replaced or its keepers can give it again. The range's other members are told of it.
So the next primary does not call it lost unless that rank is gone, and fetches it, also from a rank that is suspended.

| Not chosen, by reading | Why |
|---|---|
| The council spares such a primary | It cannot spare a paused one, and any change of the list ends a generation too |
| The old primary puts the block again | The new one would say `Lost` until then, and a reset would erase the key |

**Second fix.** While no rewrite of a kept block fitted, it was `Unavailable`, and it lay outside the budget. Gets, excerpts and snapshots now read it from the primary (`Stripes::last_copy_of`).
It is charged to the memory account as a call's bytes are. It is not counted as live data, which could take the room that its own rewrite needs.

**Cost.** A rewrite sends one more small message to each follower. Until the block is rewritten, `status` counts it as out of reach, and `--reset-lost` spares it.

**A changed test.** The case of bug 2012 took a failing get for the sign that the rewrite was under way. It now asks `locate`, and still shows that bug at 1a94ae0c.
