# A private store starts with the job's keys if `HOLDFAST_RESTORE` names one snapshot of the job's series

Rank: 1. Status: open. Tests: `cases.operator.private_store_loads_named_snapshot_of_series`.

**Found by** a model that tried to break the fix of bug 626.

**Cause.** `leave_series_to_job` knows the series, but not a snapshot in it.

No fix was tried, as there was no time left to test one. It could compare the path's parent too.
