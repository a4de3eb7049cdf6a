# Once a healthy job's snapshot has been moved to an archive, a second job takes its series

Rank: 1. Status: fixed. Tests: `cases.series.moved_series_loses_a_jobs_writes`, `cases.series.archived_series_lets_second_job_in`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** The second job opened, and the first, which was never silent, ended without its last snapshot, in 4 of 4 runs and 0 of 4 controls. The promise: while one store saves in a directory, another fails in `open`.

**Cause.** `drop_tenants_claim` leaves only snapshots to name the store, so `tenants_of` finds nobody to ask. The fence then fails the job that has work to lose. [The design](../series-fence.md) judged a lasting claim not needed.

**Fix.** A claim now lasts until the last snapshot, for [bug 2450](2450-unseen-healthy-job-loses-its-series.md). The case fails before and passes after.

**Cost.** As for that bug.

A move of the whole directory is [bug 2764](2764-renamed-series-lets-second-job-in.md), whose second fix closes this one too.
