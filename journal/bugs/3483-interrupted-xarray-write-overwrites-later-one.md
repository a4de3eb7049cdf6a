# After Ctrl-C, xarray's write of a Dask array goes on, and overwrites a later write

Rank: 1. Status: partly fixed. Tests: `cases.zarr.interrupted_xarray_write_overwrites_later_one`, `cases.zarr.interrupted_write_goes_on_at_dask_worker`, `tests/science/test_zarr_operations.py`.

**Found by** a model testing the fixes for Zarr, the recipes and guests.

**How it showed.** `dataset.to_zarr(store.zarr("out"))` got Ctrl-C during an outage, and raised `KeyboardInterrupt`. When the job was back, `array[-1] = 2` succeeded.
The first write then stored all of its 3,000 chunks, and that element had 1 (3 of 3 runs; 1 of 1 at 1a94ae0c; 0 of 2 with a NumPy array).

**Promise.** docs/zarr.md: after an error or Ctrl-C, a write writes no more.

**Cause** (read). Dask's default scheduler runs each of Zarr's writes on a thread of its own, and raises without waiting for those under way, with any store.
The fix of [bug 2921](2921-failed-write-overwrites-later-one.md) ends only the operation of the thread that got the exception. An error in one of Dask's tasks must leave the others running too.

**Fix.** A run of Dask's threaded scheduler is one operation, which its tasks inherit (`dask_hooks.py`). Ctrl-C interrupts their writes. An error in one task lets the puts under way end, and admits no more.

**Test.** The first case, and the test of an error in one of two tasks, failed before the fix and pass now.

**Cost.** `holdfast.zarr` wraps `dask.threaded.get_async`, once the program has loaded that (bug 3540). Once a run has raised, its other tasks' calls of a Zarr store of Holdfast's raise too.

**What remains.** A task on a worker of `dask.distributed` goes on after its client has raised: 3,000 chunks in the second case, which is expected to fail. Dask's pool of processes, and an executor given as the scheduler, must do the same (read, not run).
Such a task shares no context with the caller, and may be in another process. No fix was tried. It would need the end of a run to be a record in the job, which each put is checked against.
