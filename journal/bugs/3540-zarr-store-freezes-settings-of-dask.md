# `store.zarr` imports Dask, which fails at exit or for a malformed file, and fixes its settings too early

Rank: 2. Status: fixed. Tests: `cases.zarr.zarr_store_fails_at_exit`, `cases.zarr.zarr_store_freezes_settings_of_dask`.

**Found by** a model testing the fixes for Zarr, series and `run`.

**How it showed.** A program called `store.zarr`, set `DASK_SCHEDULER=synchronous`, and imported Dask. Its task ran on a thread of the pool.
Two others never used Dask. `store.zarr` raised `ValueError` for a malformed `dask.yaml`, and `RuntimeError` if first called in an `atexit` handler, whose results were not written. Each showed in 3 of 3 runs and 0 of 1 controls, and not at 4c9eb8be. 1a94ae0c imports no Dask (read).

**Promise.** docs/zarr.md: the store needs only Zarr.

**Cause.** The fix of bug 3483: `dask_hooks.install` imports `dask.threaded` at once, and Dask reads its settings on import. Only `ImportError` and `AttributeError` are caught.

**Fix.** Holdfast never imports Dask. Each call of a Zarr store hooks its scheduler, if the program has loaded that.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** A run of Dask that begins before any such call is not stopped by an error. Its writes are like those of another process (bug 3483).
