# A Zarr store's first call in a process gives up after 5 s of an outage, though it has 60 s

Rank: 3. Status: fixed. Tests: `cases.zarr.zarr_first_call_gives_up_after_5_s`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** A worker gets the store pickled, as from Dask. The job's ranks are paused for 10 s, and meanwhile the worker reads. Zarr repeats no call, so the whole computation fails.
Promise: docs/zarr.md, and docs/zarr.md ("Calls wait out failovers for the handle's retry_for, or else for 60 s").
With --control the worker has made one call before the pause.

**Cause** (read, and borne out by the control): _opened in bindings/python/holdfast/sources.py calls `attach` once, with its default timeout of 5 s, whatever `retry_for` is.

**Fix.** A copy attaches with its `retry_for` as the timeout.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** A worker that cannot see the directory is told so only after that time.
