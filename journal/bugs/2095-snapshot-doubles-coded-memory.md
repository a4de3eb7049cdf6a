# Blocks that are overwritten while a snapshot is saved take every rank far past its budget

Rank: 1. Status: fixed. Tests: `cases.memory.snapshot_doubles_coded_memory`, `cases.memory.full_store_outlives_snapshot_and_faults`, `sim.Search.FullSeedsStayWithinTheirBudgetsWhileSnapshotsAreSlow`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** Eight ranks are filled to 75% of their budgets with blocks. A snapshot begins on a disk that is slow, and the job overwrites each block once. The keepers hold the old and the new fragments of all of them.
Promise: docs/settings.md (only the repair of an unavailable range exceeds the budget), and docs/settings.md (the last fifth of the budget is for calls under way, snapshots and repair).

**Cause** (read): Keeper::fits in src/coding/keeper.cpp gives an overwrite credit for the fragment that it will replace, but Stripes::drop_unneeded keeps that fragment while a cut needs it. Reads::tick gives a cut up only when the system refuses memory, and not when the budget is used up. The control saves no snapshot. It needs a C compiler, for the slow disk.

**Fix.** A primary names the fragments that only a cut or a reader still needs, and their keepers charge them to the rank's account as held. So are the rows that a cut keeps. At the budget, a save's first cut is given up, and writes wait for later ones while the disk makes progress. See [the memory account](../memory-account.md).

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`. The fullest rank used 92% of its 512 MiB, and grew by 497 MiB.

**Cost.** In a store that is overwritten faster than it is saved, the snapshot begins again once, and writes then go at the disk's pace. The case's overwrites took 21 s, where filling took under 6.
