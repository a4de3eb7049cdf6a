# If Dask is given a `ThreadPool`, a Zarr write goes on after an error, and overwrites a later one

Rank: 1. Status: fixed. Tests: `cases.zarr.write_goes_on_in_dasks_given_thread_pool`.

**Found by** a model testing the fixes for Zarr, series and `run`.

**How it showed.** Under `dask.config.set(pool=ThreadPool(2))`, one task wrote 3,000 chunks and another raised. A later `array[-1] = 2` then read as 1 (3 of 3 runs; 0 of 2 with a `ThreadPoolExecutor`; also at 4c9eb8be). 1a94ae0c was not run.
It also showed with `scheduler=ThreadPoolExecutor(3)` (1 run).

**Promise.** docs/zarr.md: after an error a write writes no more, and that includes Dask's threads.

**Cause** (read). Dask wraps such a pool in a `MultiprocessingPoolExecutor`, which `has_threads` in dask_hooks.py takes for one of processes. An executor given as the scheduler goes to `dask.local.get_async`, which is not wrapped.

**Fix.** The guess whether a pool has threads is gone. Every task of a local scheduler inherits the run's operation, and a task that is pickled for another process leaves it behind.
There [a write replaces only the chunks that it began with](../zarr-versions.md). [Bug 3483](3483-interrupted-xarray-write-overwrites-later-one.md) has the proof for a task that begins later.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.
