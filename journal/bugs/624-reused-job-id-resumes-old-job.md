# A requeued job resumed from the snapshot of an earlier job with the same ID

Rank: 1. Status: open. Tests: `cases.series.reused_job_id_of_earlier_release`, `cases.series.reused_job_id_with_own_comment`, `cases.series.reused_job_id_is_requeued_before_launch`, `cases.series.reused_job_id_resumes_old_job`, also with `--unnamed`, and `cases.series.later_stage_resumes_old_job_with_same_id`.

**Found by** a model testing the operator's tools.

**How it showed.** Two clusters shared a folder. With `--stage` the new job loaded the old one's data after a requeue. Without, it failed though it had a snapshot of its own.

**Cause.** The first run kept the stages that were listed in `holdfast-JOBID`. And a snapshot that no stage claimed counted as the job's own if it had its ID.

**Fix.** A stage records when Slurm queued the job, and a first run removes those with another time. A snapshot that no stage claims, and that was there when a launch of the first run began, is not the job's.

**What failed.** At first only a stage's own first run counted, so one that first ran after a requeue took the old snapshot. A model that tried to break the fix found that.

**Limit.** A job that is requeued before its first `launch` has begun cannot tell, as a requeue renews that time.

**Second fix.** A requeue keeps a job's comment. So `launch` sets an empty one to a random token, and notes the comment in `holdfast-JOBID`. A requeued job that has none, or another token, is refused.
`reused_job_id_is_requeued_before_launch` fails before and passes after. It now accepts that refusal, where it used to demand that the job ran.

**Cost.** One `squeue` in each launch, one `scontrol` in a job's first, and a comment that shows in `squeue`. A job whose comment is erased is refused after a requeue.

**Third fix.** A requeue also keeps the host and the session that submitted the job, and its script's path. `launch` notes these too, and refuses a requeued job without a token if they differ.
That covers a job with a comment of its own, and a site that refuses the update. `reused_job_id_with_own_comment` fails before and passes after. It costs one more `squeue` in a launch without a token. It was run only on Slurm 22.05.

**Open** if the old job was of 1a94ae0c, which noted nothing. Its folder looks like that of a job that was upgraded between two runs, which must resume.
Also open if a job without a token was submitted from the same session as the old one, with the same script.

| Way | Why not |
|---|---|
| Append the token to any comment | Scripts for requeueing keep their remaining time there, and parse it |
| Refuse if the comments differ | Those scripts rewrite it in each run, and two submissions of one script have the same |
| Ask `sacct` for the first run's time | Many sites have no accounting, nor have the tests. Not tried |
