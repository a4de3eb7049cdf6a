# A job that a requeued job had submitted started empty after its own requeue

Rank: 1. Status: fixed. Tests: `cases.respawning.inherited_restart_count_starts_empty`.

**Found by** a model testing the operator's tools.

**How it showed.** Both runs of the second job had `SLURM_RESTART_COUNT=1`. Its script named a new `HOLDFAST_DIR` in each, and the second run found no snapshot.

**Cause.** Slurm sets the variable only after a requeue, and `sbatch` passes the submitter's on. `launch` took the first run's record for that of an earlier stage in this run.

**Fix.** If the variable is set, `launch` asks `squeue` for the count, and gives that to its ranks.

**Cost.** One more request to the controller at the start of such a run.
