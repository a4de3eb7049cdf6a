# A job that asked for spares, restarts or requeues exited with 0 without a lost rank's work

Rank: 1. Status: fixed. Tests: `cases.hosts.requeue_ignores_rank_without_spare`, `batch.Dispatch.ALostRankWithNoSpareRequeuesOrFailsAJobThatNeedsIt`, `cases.respawning.staggered_deaths_without_spare_never_requeue`.

**Found by** a model testing jobs on stand-ins for ssh, PBS and Flux.

**How it showed.** With `--requeue` and no spare, the job ran on without the rank, and succeeded.

**Cause.** Only a member or a dead store asked for a requeue, and ranks on lost nodes never counted.

**Fix.** With `--requeue` such a job is saved and requeued. With any of the three options it fails if it ends without that rank. With none, the survivors' codes stand, as ledger jobs are meant to finish so.

**A first form hung.** If the store died during that save, the requeue waited for five tries of a minute each. The third test found that. A dead store is now requeued at once.
