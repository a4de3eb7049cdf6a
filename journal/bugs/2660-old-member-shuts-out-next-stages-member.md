# An earlier stage's member shut out the next stage's healthy one

Rank: 3. Status: fixed. Tests: `cases.launching.old_member_shuts_out_next_stages_member`.

**Found by** a model testing the operator's tools, as a lead of [bug 2543](2543-old-member-writes-into-next-stage.md), and reproduced by the model that fixed that.

**How it showed.** A command with the variables of the first stage's member, which had been restarted once, read a key in the second stage. That stage's member then got `Closed`, and was restarted. The same process's `serve --stop` closed the second stage's store, and failed the job.

**Cause.** Restart counts begin again in each stage, so the store took the old member for the successor of its own.

**Fix.** [A member has one store](../a-member-has-one-store.md). `attach` and `serve --stop` refuse any other in that directory.

**Test.** Before the fix the case failed in one run with both commands, and in one with only the read. It passes with the fix, as does its control. It copies the variables, and does not cut a node off.

**Cost.** None.
