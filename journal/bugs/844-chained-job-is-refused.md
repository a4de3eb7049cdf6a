# Jobs that were chained by `singleton` all failed in `open` while Slurm was still ending the one before

Rank: 3. Status: fixed. Tests: `cases.snapshots.chained_job_is_refused_while_last_ends`.

**Found by** a model that tried to break the fix of [bug 740](740-nested-run-saves-in-jobs-series.md), which caused it.

**How it showed.** A cancelled job's ranks caught SIGTERM, and lived until Slurm killed them 30 s later. Its successor was refused the series after 3 s, which released the next, until none was left.

**Cause.** Slurm starts the next job while the last is completing, and a store had only 3 s to end.

**Fix.** If the store is another batch job's, `open` says so and waits for half of `HOLDFAST_TIMEOUT`. Letting it in at once would be wrong, as the old job may yet save.
A store of the same batch job is still refused after 3 s: it is a job on the side, and would bury the last snapshot.

**Cost.** A job that shares another's series by mistake fails after 150 s by default.
