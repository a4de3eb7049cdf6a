# A saved job exits with 1 if its second try at `open` used another directory

Rank: 3. Status: fixed. Tests: `cases.snapshots.failed_restore_elsewhere_fails_saved_job`.

**Found by** a model testing the operator's tools.

**How it showed.** The newest snapshot was damaged, so the program opened the one before with another `dir`, worked and closed. `run` exited with 1 and said that most of the council had died, in 3 of 3 runs and 0 of 3 controls. It passes at 1a94ae0c. The promise: the exit code is that of the ranks, unless the job lacks its last snapshot.

**Cause.** The fix of bug 2761 is only in `mark_if_unsaved`. `why_any_unsaved` still counts the record of a store that closed while it was restoring.

**Fix.** Both use `JobRecord::has_failed_to_restore`. The launcher passes over such a record if any other store of the job has opened. The case fails before and passes after.

**Cost.** None.
