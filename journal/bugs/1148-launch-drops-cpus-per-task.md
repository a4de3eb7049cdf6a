# Under Slurm 22.05, `launch` bound each rank to one core despite `--cpus-per-task`

Rank: 3. Status: fixed. Tests: `cases.launching.launch_drops_cpus_per_task`.

**Found by** a model testing `launch`.

**How it showed.** Ranks and members' tasks had one processor, where the job had asked for two.

**Cause.** From 22.05 `srun` does not inherit that option.

**Fix.** `launch` passes it, unless the user has set `SRUN_CPUS_PER_TASK`. Setting that variable instead would have reached jobs that a rank submits.
