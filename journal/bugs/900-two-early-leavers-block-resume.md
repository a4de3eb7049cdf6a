# A job did not resume if ranks had ended early on two nodes, and one of those was lost

Rank: 2. Status: fixed. Tests: `cases.respawning.two_early_leavers_block_resume`, `batch.Dispatch.ADeadStoreNeedsTheFinishedRanksOfANodeThatWasStillAtWork`.

**Found by** a model that tried to break the fix of [bug 769](769-early-leaver-on-lost-node-blocks-resume.md), which left this variant.

**How it showed.** All restarts timed out with "rank 7 never arrived", with a snapshot and a spare at hand.

**Cause.** When a lost node's ranks moved for a dead store, those that had finished ran again only if all of them had. Otherwise that was left to `DeadStoreWatch`,
which starts ended ranks once for each store, and had already done so for the other node's.

**Fix.** A move for a dead store takes all of the node's ranks.

**Test.** The case fails before the fix.

**Cost.** None.
