# A requeued job resumed from the snapshot of an earlier job with the same ID

Rank: 1. Status: fixed. Tests: `batch.Token.*`, `cases.series.requeued_job_with_own_comment_is_refused`, `cases.series.reused_job_id_of_earlier_release`, `cases.series.reused_job_id_with_own_comment`, `cases.series.reused_job_id_is_requeued_before_launch`, `cases.series.reused_job_id_resumes_old_job`, also with `--unnamed`, and `cases.series.later_stage_resumes_old_job_with_same_id`.

**Found by** a model testing the operator's tools.

**How it showed.** Two clusters shared a folder. With `--stage` the new job loaded the old one's data after a requeue. Without, it failed though it had a snapshot of its own.

**Cause.** The first run kept the stages that were listed in `holdfast-JOBID`. And a snapshot that no stage claimed counted as the job's own if it had its ID.

**Fix.** A stage records when Slurm queued the job, and a first run removes those with another time. A snapshot that no stage claims, and that was there when a launch of the first run began, is not the job's.

**What failed.** At first only a stage's own first run counted, so one that first ran after a requeue took the old snapshot. A model that tried to break the fix found that.

**What that left.** A job that was requeued before its first `launch` had begun could not tell, as a requeue renews that time.

**Second fix.** A requeue keeps a job's comment. So `launch` sets an empty one to a random token, and notes the comment in `holdfast-JOBID`. A requeued job that has none, or another token, is refused.
`reused_job_id_is_requeued_before_launch` fails before and passes after. It now accepts that refusal, where it used to demand that the job ran.

**Cost.** One `squeue` in each launch, one `scontrol` in a job's first, and a comment that shows in `squeue`. A job whose comment is erased is refused after a requeue.

**Third fix, since deleted.** `launch` also compared the submitting host, session and script. Two submissions from one shell have the same, and 1a94ae0c had noted none of them.

**Last fix.** A requeued job [takes for its own only what bears its token](../going-back.md): `HOLDFAST_SUBMISSION`, or else the one in its comment. No token, or no answer from Slurm, proves nothing, and the launch fails.
Without the folder, the snapshot itself must bear the token. `reused_job_id_of_earlier_release` fails before and passes after.

**Its cost.** A job with a comment of its own needs `HOLDFAST_SUBMISSION`. One that is upgraded between two runs from a release that set no token must name its snapshot once.

| Way | Why not |
|---|---|
| Append the token to any comment | Scripts for requeueing keep their remaining time there, and parse it |
| Refuse if the comments differ | Those scripts rewrite it in each run, and two submissions of one script have the same |
| Ask `sacct` for the first run's time | Many sites have no accounting, nor have the tests. Not tried |
