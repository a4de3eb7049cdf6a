# Two appends by xarray both succeeded, with values under each other's time

Rank: 1. Status: fixed. Tests: `cases.zarr.refused_xarray_append_breaks_dataset`, `cases.zarr.racing_xarray_appends_cross_rows`, `tests/science/test_zarr_objects.py`.

**Found by** a model testing Zarr.

**How it showed.** The variables had the two rows in different orders. After a refused append their lengths could differ, and `open_zarr` failed.

**Cause.** xarray opens each array just before it enlarges it, so no array is ever outdated.

**Fix.** A review held that no store can order these, which is true. [A hook of xarray can](../zarr-objects.md#appends-by-xarray): it opens all arrays first, demands one length, and enlarges them in one order.
