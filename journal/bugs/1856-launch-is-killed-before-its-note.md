# A requeued launch refused the snapshot that its own ranks had saved in a container

Rank: 3. Status: fixed, and never released. Tests: `cases.series.wrapped_stage_is_refused_after_requeue`, `Requeue.AnAnonymousStore*`.

**Found by** a model that [played batch scripts](../series.md#what-slurm-does-at-a-requeue) on the tests' Slurm.

**How it showed.** A script ran `launch` without `exec`. Its ranks had a clean environment, or a `HOLDFAST_DIR` of their own. Every requeue was refused, though b9d89b05 resumed it.

**Cause.** As it exits, `launch` removes its mark and writes a note, which tell its stores from those of later steps. But at a requeue the script's shell dies of SIGTERM, and Slurm then kills `launch` at once.
The simulated scripts let `launch` exit, so they did not show this.

**Fix.** The task that learns from Slurm that the job is ending does both instead, as tasks have all of `KillWait`. The note also lists the stores that began to save in the series while the launch ran, which identifies one that hides its batch job too.
Release 0.5.0 wrote no note. It set no [token](../going-back.md) either, so a job that began under it is now refused.

| Rejected | Why |
|---|---|
| Write the note on any SIGTERM | It may be only a warning, and the kill follows too soon |
| List the series in each round of the supervisor | A slow snapshot directory would then make the batch node look lost |
| Take an old release's snapshot whenever no other store has saved | A step after a failed launch would again pass for it ([bug 1411](1411-launch-loads-srun-step.md)) |
