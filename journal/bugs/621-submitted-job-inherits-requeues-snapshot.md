# A job that a requeued job's rank submitted started from the snapshot of before the requeue

Rank: 1. Status: fixed. Tests: `cases.series.resubmitted_job_inherits_resume`.

**Found by** a model testing the operator's tools.

**How it showed.** `HOLDFAST_RESTORE` named the series, and the model submitted its own next leg. That lacked all that was stored after the requeue, and said nothing.

**Cause.** After a requeue `launch` replaces the ranks' `HOLDFAST_RESTORE` by one snapshot's path, and `sbatch` passes their variables on.

**Fix.** `launch` keeps the user's value in another variable. One that inherits the replacement puts that value back. [Bug 635](635-resubmitted-srun-job-inherits-resume.md) has made that a rule for `open` and `run` too.
