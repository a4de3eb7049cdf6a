# A job whose ranks all died after it had lost a node, with no spare, neither resumed nor was requeued

Rank: 2. Status: fixed. Tests: `cases.respawning.all_die_without_spare_never_resumes`, `batch.Dispatch.ADeadStoreThatLacksANodeAndASpareIsRequeuedOrFails`.

**Found by** a model testing the operator's tools.

**How it showed.** The restarts waited in `open` for four times `HOLDFAST_TIMEOUT`. The job then failed, with a whole snapshot and `--requeue`.

**Cause.** A store starts only with all its ranks, and only a member could ask for a requeue.

**Fix.** Once all other ranks are restarts that wait, and no spare is to come, `launch` requeues the job if it may. Otherwise it fails the job at once and says why, unless the node is only silent and may return.

**Cost.** Without `--requeue` the job does not resume by itself, as its number of ranks is fixed.
