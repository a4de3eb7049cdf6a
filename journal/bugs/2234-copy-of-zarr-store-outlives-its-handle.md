# A copy of a Zarr store writes after its handle has closed, in the same process

Rank: 3. Status: fixed. Tests: `cases.zarr.copy_of_zarr_store_outlives_its_handle`.

**Found by** a model fixing bug 2062.

**Cause.** `copy.deepcopy` goes the way of a pickle, so the copy attached as a guest, also if the handle had `retry_for`.

**Fix.** A pickle names its process and its handle. See [a Zarr store is its handle](../zarr-store-is-its-handle.md).

**Test.** The case shows the fault at 1a94ae0c, and now passes.

**Cost.** None.
