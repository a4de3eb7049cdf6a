# Dask gave the old values of a dataset that had been rewritten and opened anew

Rank: 1. Status: fixed. Tests: `cases.zarr.dask_reuses_old_values_of_open_array`, `cases.zarr.dask_serves_old_values_of_rewritten_dataset`, `tests/science/test_zarr_objects.py`.

**Found by** a model testing Zarr.

**How it showed.** `persist` gave the old values, and `new - old` was 0.

**Cause.** xarray names its tasks by a token of the store, which was the same before and after.

**Fix.** A job's store has a token in its pickle, which each write, and each opening of an array or group, renews. A snapshot's stays the same. A first fix renewed it at each pickling, which Dask's data frames and its `tokenize.ensure-deterministic` refuse (`cases.zarr.dask_dataframe_refuses_zarr_store`, `cases.zarr.dask_cannot_name_zarr_store`).
