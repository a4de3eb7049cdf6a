# A job that lacked a node and a spare was not requeued if its ranks all died, one a moment early

Rank: 2. Status: fixed. Tests: `cases.respawning.staggered_deaths_without_spare_never_requeue`.

**Found by** a model that tried to break the fix of bug 462.

**Cause.** The early restart had rejoined, so it was not one that waits. `DeadStoreWatch` did not end it either, as it wanted every rank restarted, and the lost node's never is.

**Fix.** The supervisor tells the watch which ranks have no node, as Slurm has taken it out or it was drained. A node that is only silent does not count: it may run the store behind a cut.
