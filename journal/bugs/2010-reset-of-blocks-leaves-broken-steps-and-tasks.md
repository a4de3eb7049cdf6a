# After `recover --reset-lost` erases lost blocks, resume names a broken step for ever, and ledgers redo nothing

Rank: 1. Status: fixed. Tests: `cases.coordination.reset_of_blocks_leaves_broken_steps_and_tasks`, `cases.coordination.broken_step_evicts_whole_one`, `cases.coordination.restore_forgets_reset_of_blocks`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** Seven of sixteen nodes die. That takes 10+6 blocks, but no range, as is usual since a range has a holder in each domain. The operator follows docs/recovery.md, and `recover --reset-lost` exits with 0. Then: - `latest` and every resume give the step whose parts were erased, and its get is Lost. So a model can never start again, though an older step is whole. - A ledger's loop ends at once as if all were finished, and `progress` agrees, though its results are gone and `result` is Lost. No task is handed out again.
Promises: checkpoints.h ("After --reset-lost, latest and resume discard steps that lack a part"), checkpoints.h, and ensemble.h ("tasks whose record or result is gone are handed out and finished once more").

**Cause** (shown by the control): settle_blocks in cli/recover.cpp erases lost blocks by plain erase_if. Crew::losses in src/recipes/crew.cpp, by which the recipes learn of a reset, sums only the ranges' births, and these change only if a whole range is reset. Control: the seven include all holders of one range, so that is reset too.

**Fix.** The view counts the resets of a coded job, and `Crew::losses` includes that count. `recover` raises it before it erases, in case it is killed, and again afterwards, for blocks that were lost meanwhile.
A snapshot that is taken afterwards gets the generation that a reset range would have, so a restored job checks too. The format is unchanged.

**Test.** All three cases fail at 1a94ae0c, and pass with the fix. In the second, a step that lacked a part was made whole, and evicted the only good one. In the third, a restored job redid none of 8 tasks.

**Cost.** One more view for a reset that erases blocks. After any reset of a coded job, even one that erases nothing, steps and results are read once more.
