# After Ctrl-C, xarray's write of a Dask array goes on, and overwrites a later write

Rank: 1. Status: open. Tests: `cases.zarr.interrupted_xarray_write_overwrites_later_one`.

**Found by** a model testing the fixes for Zarr, the recipes and guests.

**How it showed.** `dataset.to_zarr(store.zarr("out"))` got Ctrl-C during an outage, and raised `KeyboardInterrupt`. When the job was back, `array[-1] = 2` succeeded.
The first write then stored all of its 3,000 chunks, and that element had 1 (3 of 3 runs; 1 of 1 at 1a94ae0c; 0 of 2 with a NumPy array).

**Promise.** docs/zarr.md: after an error or Ctrl-C, a write writes no more.

**Cause** (read). Dask's default scheduler runs each of Zarr's writes on a thread of its own, and raises without waiting for those under way, with any store.
The fix of [bug 2921](2921-failed-write-overwrites-later-one.md) ends only the operation of the thread that got the exception. An error in one of Dask's tasks must leave the others running too, which was not tried.
