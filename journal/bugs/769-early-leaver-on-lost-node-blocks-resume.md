# A job did not resume from its snapshot if a rank had ended early and its node was then lost

Rank: 2. Status: fixed. Tests: `cases.respawning.early_leaver_on_lost_node_blocks_resume`, `batch.Dispatch.ALostNodesFinishedRanksRunAgainOnlyForAStoreThatHasDied`.

**Found by** a model testing the operator's tools, as a variant of [bug 623](623-early-leaver-blocks-resume.md).

**Cause.** A lost node whose ranks had all finished was never replaced, and only ranks that have a node were started again. The others' restarts waited for that rank, while a spare was idle.

**Fix.** Once all other ranks are restarts that wait, such a node's ranks move to a spare, and run again.
