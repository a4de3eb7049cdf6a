# A Zarr write that has raised Full goes on, and overwrites a later write

Rank: 1. Status: fixed. Tests: `cases.zarr.failed_write_overwrites_later_one`, `cases.zarr.interrupted_write_overwrites_later_one`, `cases.zarr.interrupted_write_goes_on_at_dask_worker`, `tests/science/test_zarr_operations.py`.

**Found by** a model testing the clients and connectors.

**How it showed.** `array[...] = 1` raised `Full`. The program erased other keys, and `array[-1] = 2` succeeded. A moment later that row had 1 (3 of 3 runs; 0 of 2 with room from the start).
It also shows at 1a94ae0c. The manual says that after any error but `Unknown`, a write "did not happen and never will". It allows a write of several chunks to be partial, but not to go on.

**Cause.** Zarr starts a task for each chunk, and raises the first error without cancelling the rest, with any store. `ZarrStore` raises at once, and serves those tasks as they come.
The same must follow `Lost`, `Unavailable` and Ctrl-C, which were not tried.

**Fix.** An operation ends before its caller goes on (`operations.py`). It then admits no more calls, and its caller waits for the writes under way. Ctrl-C and a cancellation interrupt those first.
If one of them ended `Unknown`, the operation raises that in place of another error. The erasure of a folder cannot be interrupted, so later writes there wait for it (`erasures.py`).

Zarr tells a store nothing of operations, so `zarr_hooks.py` wraps its `sync`, and the `create_codec_pipeline` and `concurrent_map` of its arrays. A context variable carries the operation to their tasks.

| Option | Verdict |
|---|---|
| Find the failed call's sibling tasks, and cancel them | The first fix. It read private attributes of asyncio, and saw neither Ctrl-C nor [an error in a codec](3162-write-to-lost-shard-overwrites-later-one.md) |
| Hold the error until the other tasks end | They wait for Zarr's semaphore, which the failed ones hold |
| Name a pipeline in Zarr's configuration | It displaces the program's own choice, and does not see Ctrl-C |

**Test.** Before this fix, the second case had 10 puts go on after Ctrl-C, and 500 chunks written. Both cases pass now. So does the test file, with Zarr 3.1.1, 3.1.6 and 3.4.1, the last with both of its pipelines.
The second case once failed after the fix, with one thread in `set_sync` and the right data. It counted threads in that function, which include one whose put has returned or is refused. It now counts those inside the put.

**Cost.** An error waits for the writes under way. Functions of Zarr are wrapped for the whole process, and a later Zarr may move them; CI installs the newest.
An array gets the pipeline only if its store is a `ZarrStore`, or a `WrapperStore` around one. For other stores, see [bug 3481](3481-own-zarr-store-loses-the-rules-for-shards.md).

**In other processes** a write goes on, but [replaces only the chunks that it began with](../zarr-versions.md): [bug 3483](3483-interrupted-xarray-write-overwrites-later-one.md).
