# After a requeue, a stage that carried on from the series missed what an `srun` step had saved there

Rank: 1. Status: fixed. Tests: `cases.series.requeue_skips_step_between_stages`.

**Found by** a model testing the operator's tools.

**How it showed.** A script ran `launch`, `srun` and `launch`, all with one series to save in and restore from. After any requeue the last started from the first one's snapshot, and the job exited with 0.

**Cause.** The step's snapshot belongs to no stage, so it was taken for that of a store which a rank had opened on the side, and passed over.

**Fix.** If `HOLDFAST_RESTORE` names the series, every snapshot of the job counts, as it does in the first run. The exception is [bug 835](835-rerun-stage-buries-interrupted-one.md)'s.

**Test.** The case fails before the fix. Once its requeued job did not start at all. The likely cause is that the test released it in the second in which Slurm had ended it, so the tests now wait a second there.

**Cost.** None is known.
