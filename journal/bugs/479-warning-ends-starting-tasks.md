# A warning SIGTERM to the job's steps failed a `launch` whose tasks were just starting

Rank: 3. Status: fixed. Tests: `cases.launching.warning_to_starting_step_ends_its_tasks`, `cases.launching.warning_kills_task_before_it_runs`.

**Found by** a model that tried to break the fix of bug 468.

**Cause.** A task took SIGTERM for the job's end until it had read a roster, and a moment earlier had not blocked it. Its node then counted as lost, or the step failed.

**Fix.** A task judges the signal once it has a roster, like any other. If `srun` says that a task died of SIGTERM, SIGUSR1 or SIGUSR2 before all had reported, the script starts the step again, up to twice.

**Cost.** Ranks that start after a signal do not get it. If the job is cancelled at that moment, they run until Slurm kills them.
