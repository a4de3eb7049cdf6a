# `launch` could not start in a job that had no `SLURM_SUBMIT_DIR`

Rank: 2. Status: fixed. Tests: `cases.launching.launch_needs_submit_dir`, `cases.series.interrupted_cron_run_starts_afresh`.

**Found by** a model reviewing the open bugs of rank 1, at 3d83c52e.

**How it showed.** In a job of `scrontab` it ended with "cannot make absolute path", even with `HOLDFAST_DIR` set.

**Cause.** `sbatch`, `salloc` and `srun` set that variable, and the controller does not.

**Fix.** It asks Slurm for the job's working directory. Its own would not do, as a script may change that between stages and runs.
