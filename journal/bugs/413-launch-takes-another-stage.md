# After a requeue, a new `launch` loaded the snapshot of another stage that had failed or was interrupted

Rank: 1. Status: partly fixed. Tests: `cases.snapshots.same_program_loads_interrupted_stage`, `cases.snapshots.next_case_gets_failed_cases_data`, `cases.snapshots.new_launch_steals_interrupted_stage`, `batch.Stages.AnotherProgramWithAnotherSeriesIsNew`, `batch.Stages.ALaunchGetsItsStageBackFromOneThatOnlyResembledIt`.

**Found by** a model that tried to break the fix of bug 261. That fix caused it, and was never released.

**How it showed.** A sweep's third case began with the keys of its first, which had failed. A check that ran only after a requeue loaded the model's snapshot, and the model then started empty.
Each had its own `HOLDFAST_SNAPSHOT_DIR`.

**Cause.** So that a script may name new folders in each run, any launch could carry on any stage that had not succeeded.

**Fix.** A launch with another series carries a stage on only if it runs the same program and script, and the stage was its run's last. A launch that names the stage's own series gets it back in any case.

**Considered.** Counting every failed stage as ended. A program may exit with an error in order to be requeued, and Slurm's SIGTERM makes most do so.

**Still open.** A new launch of the *same* program, with another series, ahead of the interrupted stage, still loads that stage's snapshot, and says which. Those are exactly the calls of a script that names
a new series in each run.
