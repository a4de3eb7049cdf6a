# After a requeue, a `launch` resumed from another stage's snapshot, or missed its own

Rank: 1. Status: fixed. Tests: `cases.series.skipped_stage_gets_another_stores_data`, `cases.series.requeue_with_new_argument_starts_empty`, `cases.series.stages_share_a_series`, `batch.Stages.*`.

**Found by** a model testing the operator's tools. The first form came with the fix of bug 158, and was never released.

**How it showed.** A script ran one command in two folders, and skipped the finished first: the second stage got the first one's keys. A script that passed a new folder to its program in each run started empty.
Stages that shared a series all resumed from its newest snapshot. All exited with 0.

**Cause.** A stage was named by its command and its order. A requeue may change both. And any snapshot with the batch job's ID counted as the stage's own.

**Fix.** Each launch records how it was called, and whether it succeeded. [Bug 413](413-launch-takes-another-stage.md) has how it finds its stage again after a requeue.
It passes over snapshots that another stage is known to have saved, unless `HOLDFAST_RESTORE` names the shared series.
The test for that showed one more mistake: a snapshot counted as saved after its run's requeue as soon as a later run had saved any. Now that one must have a lower number.

**What failed.** Every exact key fails some script: order one that skips, the command one with a new argument, the series one with new folders. So the first fix took the nearest stage, which caused bug 413.

**Cost.** See that bug.
