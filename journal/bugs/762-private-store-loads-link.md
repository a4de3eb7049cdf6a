# A private store started with the job's keys if `HOLDFAST_RESTORE` was a link to one of its snapshots

Rank: 1. Status: fixed. Tests: `cases.series.private_store_loads_link_to_jobs_snapshot`.

**Found by** a model that tried to break the fix of [bug 636](636-private-store-loads-named-snapshot-of-series.md).

**Cause.** Only the link's own parent was compared with the job's series.

**Fix.** So is its target's.
