# After Ctrl-C, xarray's write of a Dask array goes on, and overwrites a later write

Rank: 1. Status: fixed. Tests: `cases.zarr.interrupted_xarray_write_overwrites_later_one`, `cases.zarr.interrupted_write_goes_on_at_dask_worker`, `cases.zarr.late_task_is_ordered_by_its_own_start`, `tests/science/test_zarr_operations.py`.

**Found by** a model testing the fixes for Zarr, the recipes and guests.

**How it showed.** `dataset.to_zarr(store.zarr("out"))` got Ctrl-C during an outage, and raised `KeyboardInterrupt`. When the job was back, `array[-1] = 2` succeeded.
The first write then stored all of its 3,000 chunks, and that element had 1 (3 of 3 runs; 1 of 1 at 1a94ae0c; 0 of 2 with a NumPy array).

**Promise.** docs/zarr.md: after an error or Ctrl-C, a write writes no more.

**Cause** (read). Dask's default scheduler runs each of Zarr's writes on a thread of its own, and raises without waiting for those under way, with any store.
The fix of [bug 2921](2921-failed-write-overwrites-later-one.md) ends only the operation of the thread that got the exception. An error in one of Dask's tasks must leave the others running too.

**Fix.** A run of Dask's threaded scheduler is one operation, which its tasks inherit (`dask_hooks.py`). Ctrl-C interrupts their writes. An error in one task lets the puts under way end, and admits no more.

**Test.** The first case, and the test of an error in one of two tasks, failed before the fix and pass now.

**Cost.** `holdfast.zarr` wraps `dask.threaded.get_async`, once the program has loaded that (bug 3540). Once a run has raised, its other tasks' calls of a Zarr store of Holdfast's raise too.

**Second fix.** A task on a worker of `dask.distributed` shares no context with its client, and still stored 3,000 chunks over a later write, in the second case.
Now [a write replaces only the version of each chunk that was there when it began](../zarr-versions.md), in any process. It raises `Conflict` at a chunk that was written since.

**Proof for the rest.** Two orders remain in which the task's value is the last. In both it is the right answer.

1. The task's write makes its first call after the later write has returned. The store then gets the very calls of a program that writes 2 and then means to write 1. That program must read 1, so no store may refuse them.
   It is Dask that runs a task after its client has raised. The third case checks that such a write reports success and is read, and that one which began earlier raises and changes nothing.
2. The chunk was absent when the task's write began, and the later write leaves it absent, as it has only fill values. Zarr asks the store to keep nothing for that chunk, so the task finds just what it began with.
   The two calls overlap, both succeed, and the array is exactly that of the fill value first and the task's write second. No element that the task did not write changes.
   `test_a_fill_value_over_an_absent_chunk_is_ordered_with_a_running_write` checks that, and that `write_empty_chunks` turns it into `Conflict`.
