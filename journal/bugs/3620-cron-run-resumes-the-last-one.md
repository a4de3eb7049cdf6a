# Each run of a `scrontab` job resumed from the run before

Rank: 1. Status: fixed. Tests: `cases.series.cron_run_resumes_the_last_one`, `cases.series.interrupted_cron_run_starts_afresh`, `batch.Cron.*`.

**Found by** a model reviewing the open bugs of rank 1, at 3d83c52e.

**How it showed.** Tuesday's forecast began with Monday's finished ledger, ran no member, gave Monday's results and exited with 0.

**Cause.** Slurm starts a cron job again by a requeue, and `launch` took every requeue for an interruption.

**Fix.** A cron job's run [starts as a new job does](../going-back.md#cron-jobs), unless Slurm ended the run before it in the middle of a launch. It then resumes, but never from an earlier day's snapshot.

**Cost.** The snapshots and folders of finished runs stay, as those of separate jobs do.
