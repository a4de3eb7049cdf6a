# In a job that was opened from an MPI communicator, with no directory, a rank's Zarr store fails at its first call

Rank: 3. Status: fixed. Tests: `cases.zarr.zarr_fails_on_rank_without_directory`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: docs/zarr.md and docs/startup.md; docs/launchers.md (such a job "needs HOLDFAST_DIR only for guests and restarts").
With --control the job also has a directory.

**Cause** (read, and borne out by the control): ZarrStore._handle in bindings/python/holdfast/zarr.py. If the rank's handle has no `retry_for`, which is the default, it attaches a guest of its own, and reach_of in sources.py has made the working directory of the job's empty one.

**Fix.** In the handle's own process, a Zarr store and its copies call through that handle. See [a Zarr store is its handle](../zarr-store-is-its-handle.md).

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
