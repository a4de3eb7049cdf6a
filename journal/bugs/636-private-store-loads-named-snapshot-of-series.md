# A private store started with the job's keys if `HOLDFAST_RESTORE` named one snapshot of the job's series

Rank: 1. Status: fixed. Tests: `cases.series.private_store_loads_named_snapshot_of_series`.

**Found by** a model that tried to break the fix of bug 626.

**Cause.** `leave_series_to_job` knew the series, but not a snapshot in it.

**Fix.** It compares the path's parent too.

**Cost.** A private store that is meant to start from such a snapshot must be given it by the option `restore`, as for the series itself.
