# After the loss of a large chassis, no tool could reach the survivor that had the data

Rank: 1. Status: fixed. Tests: `cases.recovery.recover_cannot_reach_survivor`, `bootstrap.OneJob.TheRecordListsEveryDomainHoweverSmall`.

**Found by** a model testing membership.

**How it showed.** 64 nodes of one chassis died, and the only node of the other ran on. `recover` and `get` said that all ranks had ended.

**Cause.** The record listed 64 ranks at equal steps, so a domain with under a 64th of the ranks could be left out. Without a council nobody
writes it again.

**Fix.** The record also lists up to 32 further nodes, taken from the domains with the fewest listed. The case failed before and passes now.

**What was tried.** Choosing all 64 by domain, the finder's idea, would have broken another rule: a job counts as dead when most of its
sample refuses. Two small dead domains would then outvote a large one that is only paused. The further contacts are dialed, but are not
counted.
