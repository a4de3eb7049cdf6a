# After Ctrl-C in a Zarr write during an outage, the process lives on for a minute or more

Rank: 2. Status: fixed. Tests: `cases.zarr.ctrl_c_does_not_end_zarr_write`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** The job's ranks are paused, and a guest writes an array. Ctrl-C raises KeyboardInterrupt, but the process does not end: its calls go on for 60 s each, or for all of `retry_for`, and Python waits for them.
Promise: __init__.py and help(holdfast), "Ctrl-C ends every wait"; docs/api.md, "Ctrl-C ends the retrying".
With --control the write is a plain put with the same `retry_for`.

**Cause** (read, and borne out by the control): ZarrStore in bindings/python/holdfast/zarr.py makes each call by asyncio.to_thread. Only the main thread's calls can be interrupted, and concurrent.futures joins the others at exit, once they have also run the calls that were queued.

**Fix.** The calls run on daemon threads, which Python does not join.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** A process that uses Zarr keeps up to 32 threads for that.
