# `status --watch` exits with 3, in silence, for a job that ended with its last snapshot

Rank: 3. Status: fixed. Tests: `cases.snapshots.watch_fails_job_that_saved_in_the_end`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** A periodic save failed, and the last one succeeded. The watch exited with 3, in 4 of 4 runs and 0 of 4 controls. A random chain first showed it after a pause of the saver. The promise: 3 means that snapshots are failing, or that the job ended without its last one.

**Cause** (read, not proved by a fix). When the job has ended and is saved, `status` in cli/status.cpp returns the code of its last reading.

**Fix.** Once the last snapshot is proved whole, an earlier failure to save no longer counts. The case fails before and passes after.

**Cost.** None.
