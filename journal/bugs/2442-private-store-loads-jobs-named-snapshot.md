# A private store starts with the job's data, if the job resumes from a snapshot saved by hand

Rank: 1. Status: fixed. Tests: `cases.series.private_store_loads_jobs_named_snapshot`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** With `HOLDFAST_RESTORE=SERIES/step-1200`, a private store's first add of 1 gives 1001, in 4 of 4 runs and 0 of 3 controls. It passes at 1a94ae0c. The promise: a private store does not start from the job's snapshot directory.

**Cause.** New with the fix of bug 2033. `names_snapshot` in `src/config/options.cpp` looks for an origin in place of a manifest, and a snapshot of another name has none. So `leave_series_to_job` keeps a variable that it knows to be inherited.

**Fix.** A variable that is known to be inherited is dropped if it names any snapshot in the job's directory.

**Cost.** None.
