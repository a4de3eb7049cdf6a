# `serve --stop` exited with 0 and stopped nothing while the servers gathered

Rank: 3. Status: fixed. Tests: `cases.leaving.stop_during_start_is_lost`.

**Found by** a model testing the operator's tools.

**How it showed.** In a directory that had had a job, the servers ran on.

**Cause.** It took the earlier job's finished record for the confirmation, and its note named that job.

**Fix.** While rank 0 has a meeting open and no running job is on record, it waits, within its 10 s. It then leaves the note for the new job.

**Cost.** None. Before rank 0 has begun, nothing shows that a job is to come, and stopping a finished job still succeeds.
