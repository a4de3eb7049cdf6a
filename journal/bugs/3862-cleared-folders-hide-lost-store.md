# A script that deleted the job's folders started empty after a requeue, unasked

Rank: 1. Status: fixed. Tests: `cases.series.cleared_folders_hide_lost_store`, `batch.GoingBack.AlsoIfItsStoreMadeNoClaimEither`.

**Found by** a model testing [consent to go back](../going-back.md), before its release.

**Cause.** The list of stages and the default series were both in those folders, so nothing showed that there had been a store.

**Fix.** Slurm's comment shows it, as only a launch puts a token there. If a requeued job has a token from an earlier run, the default series and no list, it needs consent.
A token that is first set after a requeue is followed by `(run N)`, so a job that was requeued before its first launch still runs.

**Cost.** A job that deletes its folders after a finished stage, and is then requeued, needs consent too.

**Not covered.** A script may delete its own `HOLDFAST_SNAPSHOT_DIR` as well, or have `HOLDFAST_SUBMISSION`, with which `launch` leaves Slurm's comment alone. It has then deleted every snapshot and every file of the earlier run,
and `launch` cannot tell it from a job that was requeued before its first launch. Such a job is refused since [bug 5122](5122-missing-list-permits-empty-start.md).
