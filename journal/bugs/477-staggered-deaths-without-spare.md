# A job that lacks a node and a spare is not requeued if its ranks all die, one a moment early

Rank: 2. Status: open. Tests: `cases.operator.staggered_deaths_without_spare_never_requeue`.

**Found by** a model that tried to break the fix of bug 462.

**Cause.** The early restart has rejoined, so it is not one that waits. `DeadStoreWatch` does not end it either, as it wants every rank restarted, and the lost node's never is.

No fix was tried. The watch would have to be told which ranks are gone for good. `scontrol requeue` resumes the job from its snapshot.
