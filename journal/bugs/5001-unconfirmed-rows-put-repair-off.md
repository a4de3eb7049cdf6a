# For 20 s after each change of a primary, repair counted fragments that had never arrived

Rank: 1. Status: fixed. Tests: `cases.coding.old_block_waits_outside_the_odds_after_one_death`, `sim.UnconfirmedRows.DoNotPutOffTheRewriteOfABlockThatTwoCrashesCouldLose`.

**Found by** a model testing blocks on real processes, at f119590d.

**How it showed.** One keeper was paused during a put. Much later a holder died, and 10 s after that 5% of the nodes. The block was lost, in an idle job that `status` called `SAFE`.
In a small job, a block that two more crashes could lose waited those 20 s too.

**Cause.** Each new term trusted unconfirmed rows until their keepers had had time to list them. And the test for a critical block counted keepers that were up, not the rows that they had.

**Fix.** An unconfirmed row never counts. Only rewrites of blocks that have their full margin still wait for the lists.
