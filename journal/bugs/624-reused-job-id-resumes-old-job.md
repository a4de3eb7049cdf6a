# A requeued job resumed from the snapshot of an earlier job with the same ID

Rank: 1. Status: fixed. Tests: `cases.operator.reused_job_id_resumes_old_job`, also with `--unnamed`.

**Found by** a model testing the operator's tools.

**How it showed.** Two clusters shared a folder. With `--stage` the new job loaded the old one's data after a requeue. Without, it failed though it had a snapshot of its own.

**Cause.** The first run kept the stages that were listed in `holdfast-JOBID`. And a snapshot that no stage claimed counted as the job's own if it had its ID.

**Fix.** A stage records when Slurm queued the job, and a first run removes those with another time. A snapshot that was there before a stage's first run is not that stage's.

**Limit.** A job that is requeued before its first `launch` has begun cannot tell, as a requeue renews that time.
