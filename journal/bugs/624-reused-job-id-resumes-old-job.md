# A requeued job resumed from the snapshot of an earlier job with the same ID

Rank: 1. Status: open. Tests: `cases.series.reused_job_id_is_requeued_before_launch`, `cases.series.reused_job_id_resumes_old_job`, also with `--unnamed`, and `cases.series.later_stage_resumes_old_job_with_same_id`.

**Found by** a model testing the operator's tools.

**How it showed.** Two clusters shared a folder. With `--stage` the new job loaded the old one's data after a requeue. Without, it failed though it had a snapshot of its own.

**Cause.** The first run kept the stages that were listed in `holdfast-JOBID`. And a snapshot that no stage claimed counted as the job's own if it had its ID.

**Fix.** A stage records when Slurm queued the job, and a first run removes those with another time. A snapshot that no stage claims, and that was there when a launch of the first run began, is not the job's.

**What failed.** At first only a stage's own first run counted, so one that first ran after a requeue took the old snapshot. A model that tried to break the fix found that.

**Limit.** A job that is requeued before its first `launch` has begun cannot tell, as a requeue renews that time.

**Reopened** for that limit. The first test shows that at 1a94ae0c, in 1 of 1 runs; its control passes. The cluster's name would tell two clusters apart, but not IDs that began again. No fix was tried, for lack of time.
