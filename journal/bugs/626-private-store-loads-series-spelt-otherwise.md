# A private store started from the job's series if its path was spelt in two ways

Rank: 1. Status: fixed. Tests: `cases.series.private_store_loads_series_spelt_otherwise`.

**Found by** a model testing the operator's tools.

**How it showed.** With `HOLDFAST_SNAPSHOT_DIR=saved/` and `HOLDFAST_RESTORE=saved`, a scratch store had the job's keys.

**Cause.** The fix of bug 416 compared paths as text. So did the check that two open stores do not share a series.

**Fix.** Both compare the places that the paths name.
