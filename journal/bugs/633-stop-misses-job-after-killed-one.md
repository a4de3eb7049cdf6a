# If a directory's last job had been killed, `serve --stop` did not stop the one that was gathering

Rank: 3. Status: fixed. Tests: `cases.leaving.stop_misses_job_after_killed_one`.

**Found by** a model that tried to break the fixes of bugs 464 and 601.

**Cause.** A killed job's record is not marked as finished, so the command chose that job, and it chooses only once.

**Fix.** It chooses again if a job was gathering at the time, and has since replaced one that never finished.

**What was considered.** Waiting for any meeting to end would miss a running job beside a meeting that a restarted rank 0 has left.
