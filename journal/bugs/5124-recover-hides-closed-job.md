# `recover` exited with 0 while it printed that no range serves

Rank: 1. Status: fixed. Tests: `cases.recovery.recover_hides_that_job_has_closed`.

**Found by** a model testing recoveries.

**How it showed.** Once as "serving 0 of 8 ranges", and in both runs of the case as "serving 1 of 6".

**Cause.** Ranks that were waiting in `close` ended the job as soon as it had a council, and the check passed any job that was closing.

**Fix.** It says that the job has closed, and fails if that lacks its last snapshot.
