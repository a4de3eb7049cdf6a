# The save before the time limit was lost to a full `HOLDFAST_DIR`, to one brief fault, or to an inherited `SQUEUE_PARTITION`

Rank: 1. Status: fixed. Tests: `cases.snapshots.full_job_directory_stops_last_save`, `cases.snapshots.failed_last_save_is_not_retried`, `cases.snapshots.squeue_variable_stops_last_save`.

**Found by** a model testing the operator's tools.

**How it showed.** In each case the job ran into its limit with no snapshot and no requeue.

**Cause.** A supervisor that could not post was replaced by one that never started. The save and the requeue were tried once. `squeue` obeyed the user's defaults, and printed nothing.

**Fix.** A supervisor that cannot post touches the roster, which needs no room, and so stays. A successor starts before it posts. Saves and requeues are repeated, without blocking the supervisor (`tools/batch/save_errands`).
Slurm's commands run without the user's defaults, and an answer that lacks the job is logged.

**What was tried or considered.** The first fix for the full directory kept the old supervisor on duty beside the new. The job was then saved three times, twice at once, which needs room that it may not have.

**Cost.** None is known.
