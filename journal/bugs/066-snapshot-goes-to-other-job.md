# `holdfast snapshot` saved one job into another's series, from which that one then resumed

Rank: 1. Status: fixed. Tests: `cases.snapshots.snapshot_goes_to_other_job`.

**Found by** a model testing the operator's tools.

**How it showed.** The shell still had the second job's `HOLDFAST_SNAPSHOT_DIR`. After a requeue job 2 had job 1's data.

**Cause.** The shell's variable came before the job's own series, and a requeue took whatever was newest.

**Fix.** The job's series comes first, and a requeue takes only snapshots whose `origin` names its own batch job.

**Cost.** None is known.
