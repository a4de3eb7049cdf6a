# A requeued launch started from the snapshot of an `srun` step

Rank: 1. Status: fixed. Tests: `cases.series.first_launch_loads_earlier_step`, `Requeue.AStep*IsNotThatStage`.

**Found by** a model reading `launch`.

**How it showed.** A script ran a trial with `srun` and then launched a model, with one series and no `HOLDFAST_RESTORE`. If it was requeued between them, the model started with the trial's keys.

**Cause.** The step's snapshot had the job's ID and no launch on the list, just like that of a launch whose list was lost. A step after a launch whose store had left no note passed for that store.

**Fix.** A launch's own snapshots [record their owner](../series.md#the-rules-that-were-kept). It passes over a step's if the list of stages shows that it is not its own, and otherwise refuses to start.
