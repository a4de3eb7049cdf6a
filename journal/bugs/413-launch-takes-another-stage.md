# After a requeue, a new `launch` loaded the snapshot of another stage that had failed or was interrupted

Rank: 1. Status: fixed. Tests: `cases.series.same_program_loads_interrupted_stage`, `cases.series.next_case_gets_failed_cases_data`, `cases.series.new_launch_steals_interrupted_stage`, `cases.series.stages_share_a_series`, `batch.Stages.*`.

**Found by** a model that tried to break the fix of bug 261. That fix caused it, and was never released.

**How it showed.** A sweep's third case began with the keys of its first, which had failed. A check that ran only after a requeue loaded the model's snapshot, and the model then started empty.
Each had its own `HOLDFAST_SNAPSHOT_DIR`.

**Cause.** A launch carried on the stage that it resembled most. But a new launch ahead of an interrupted one makes exactly the calls of a script that names new folders or arguments in each run. No measure of likeness tells them apart.

**Fix.** Nothing is guessed. A launch carries on only the stage with its own series, command and working directory, or with its own `--stage` name. Any other is new. If a new one could also be read as carrying on a stage
that has a snapshot, it fails, and names the snapshot and the cure. A launch that the script starts with `exec` is known by its series alone, as a run has only one.
The measure of likeness, the comparison of programs and the taking back of a stage are gone.

The same mistake was in the search for snapshots: one whose store had left no note, as the program named its own directory, counted for every stage of its series. It now belongs to the last launch that began before it.

| Tried or considered | Why not |
|---|---|
| Carry a stage on only for the same program (the first fix) | One program may both check and compute |
| Count every failed stage as ended | A program may exit with an error in order to be requeued, and Slurm's SIGTERM makes most do so |
| Let the series alone name the stage | Stages share the default one |
| Compare variables too | Many change from run to run, such as `TMPDIR` and host names |
| Start empty when in doubt, and say so | A job that names new folders would never get further |

**Cost.** A script that changes its series from run to run, or without `exec` its command, is refused after a requeue until it has `--stage`. The last release resumed it if the series stayed.
Two stages that differ only in variables or input files still count as one if no run has begun both. The manual says to name those.
