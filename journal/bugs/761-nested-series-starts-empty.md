# A second store whose series was a folder in the job's started empty in every run

Rank: 1. Status: fixed. Tests: `cases.series.nested_series_of_second_store_starts_empty`.

**Found by** a model that tried to break the fix of [bug 636](636-private-store-loads-named-snapshot-of-series.md). That fix caused it, so it was in no release.

**Cause.** Any inherited `HOLDFAST_RESTORE` whose parent is the job's series was taken for one of the job's snapshots, and dropped.

**Fix.** One that names the store's own series is kept.
