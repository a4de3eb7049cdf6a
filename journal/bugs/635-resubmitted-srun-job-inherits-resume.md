# A job that a requeued job's rank submits, and that does not use `launch`, starts from the snapshot of before the requeue

Rank: 1. Status: open. Tests: `cases.operator.resubmitted_srun_job_inherits_resume`.

**Found by** a model that tried to break the fix of bug 621.

**Cause.** The ranks' `HOLDFAST_RESTORE` names that snapshot, and only `launch` puts the user's value back.

No fix was tried, as there was no time left to test one. `open` could do the same if the variables are of another batch job.
