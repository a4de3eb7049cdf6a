# A Zarr store goes on writing, with OK, after the guest or confined handle that made it is closed

Rank: 3. Status: fixed. Tests: `cases.zarr.zarr_writes_after_handle_is_closed`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: holdfast.h ("Calls after close ... end Closed") and holdfast.h; the handle's plain puts end Closed.
With --control the handle has `retry_for`, so the Zarr store calls through it.

**Cause** (read, and borne out by the control): ZarrStore._handle in bindings/python/holdfast/zarr.py. If the handle has no `retry_for`, which is the default, it calls through a guest of its own, which shared_store in sources.py keeps for the life of the process.

**Fix.** In the handle's own process, a Zarr store and its copies call through that handle. See [a Zarr store is its handle](../zarr-store-is-its-handle.md).

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
