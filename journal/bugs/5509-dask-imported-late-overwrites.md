# If Dask was imported after the last call of a Zarr store, a failed write went on

Rank: 1. Status: fixed. Tests: `cases.zarr.dask_imported_late_overwrites_later_write`.

**Found by** a model testing clients and connectors.

**How it showed.** A leftover task replaced the values of a later write, in 4 runs of 4.

**Cause.** The hook of Dask's scheduler was installed by the store's next call, which came from inside the run.

**Fix.** It is installed as that module is imported. The look for Dask in each call is gone.
