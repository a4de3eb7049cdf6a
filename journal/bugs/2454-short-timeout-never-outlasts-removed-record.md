# Once an ended job's record is removed, a start with a short timeout fails and gives no reason

Rank: 3. Status: fixed. Tests: `cases.startup.short_timeout_never_outlasts_removed_record`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** With `HOLDFAST_TIMEOUT=3`, `open` says `the job did not start within 3 s:` and nothing more, in 3 of 3 runs and 0 of 3 controls. It passes at 1a94ae0c. The promise: jobs may use a directory one after another.

**Cause.** New with the fix of bug 2034. The wait until `Startup::record_due_` sets no obstacle, and the notes of a job that closed well also cause it.

**Fix.** The error names the removed record and the remedy.

**Cost.** Such a start needs a timeout above 4 s.
