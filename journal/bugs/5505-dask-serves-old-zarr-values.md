# Dask gave the old values of a dataset that had been rewritten and opened anew

Rank: 1. Status: fixed. Tests: `cases.zarr.dask_serves_old_values_of_rewritten_dataset`, `tests/science/test_zarr_objects.py`.

**Found by** a model testing Zarr.

**How it showed.** `persist` gave the old values, and `new - old` was 0.

**Cause.** xarray names its tasks by a token of the store, which was the same before and after.

**Fix.** A job's store gives a new token each time, also in its pickle, by which Dask names a wrapper. A snapshot's stays the same.
