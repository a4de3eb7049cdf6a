# A process that was paused and replaced wakes, and overwrites its successor's Zarr chunk with OK

Rank: 1. Status: fixed. Tests: `cases.zarr.zarr_writes_after_rank_is_replaced`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Its plain puts end Closed, as they should.
Promise: holdfast.h ("Calls ... in a replaced process end Closed"), and docs/recovery.md, "Restarts".
With --control the ranks have `retry_for`, so the Zarr store calls through the rank.

**Cause** (read, and borne out by the control): ZarrStore._handle in bindings/python/holdfast/zarr.py. If the rank's handle has no `retry_for`, which is the default, it calls through a guest of its own (shared_store in sources.py), and nothing ties that guest to the rank.

**Fix.** In the handle's own process, a Zarr store and its copies call through that handle. See [a Zarr store is its handle](../zarr-store-is-its-handle.md).

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
