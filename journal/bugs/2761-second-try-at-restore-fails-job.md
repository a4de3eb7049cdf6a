# A saved job exits with 1 if its program tried `open` again after a failed restore

Rank: 3. Status: fixed. Tests: `cases.snapshots.second_try_at_restore_fails_saved_job`.

**Found by** a model testing the fixes of how a job ends and resumes.

**How it showed.** The newest snapshot was damaged, so the program opened the one before, worked and closed. `run` exited with 1 and said to close each store, in 3 of 3 runs and 0 of 3 controls. It passes at 1a94ae0c. The promise: the exit code is that of the ranks, unless the job lacks its last snapshot.

**Cause** (read, not proved by a fix). The fix of bug 2545. `mark_if_unsaved` also counts a store whose restore failed, which never opened and acknowledged nothing.

**Fix.** The record says whether the store was still restoring. One that closed then is not counted.

**Test.** The case passes, also with `--control`.
