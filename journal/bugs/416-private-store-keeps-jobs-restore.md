# A private store in Python started from the job's series, or failed to open

Rank: 1. Status: fixed. Tests: `cases.series.private_python_store_starts_from_jobs_series`.

**Found by** a model that tried to break the fix of bug 263.

**Cause.** That fix dropped the inherited `HOLDFAST_RESTORE` only if the option was a null pointer. Python and C++ pass an empty string for an option that is not set.

**Fix.** Both count as unset, as they do for every other option.

**Cost.** None.
