# An append brought back a deleted Zarr array, with fill values for its rows

Rank: 1. Status: fixed. Tests: `cases.zarr.deleted_array_returns_as_fill_values`, `tests/science/test_zarr_objects.py`.

**Found by** a model testing Zarr.

**How it showed.** The append succeeded, and the rows 1 to 4 read as zeros.

**Cause.** An absent document was never a conflict.

**Fix.** [An object changes the store only if its own metadata is the stored one](../zarr-objects.md). Only making a node may find it absent.
