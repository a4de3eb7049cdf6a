# A process that was paused and replaced wakes, and overwrites its successor's Zarr chunk with OK

Rank: 1. Status: open. Tests: `cases.zarr.zarr_writes_after_rank_is_replaced`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Its plain puts end Closed, as they should.
Promise: holdfast.h ("Calls ... in a replaced process end Closed"), and docs/recovery.md, "Restarts".
With --control the ranks have `retry_for`, so the Zarr store calls through the rank.

**Cause** (read, and borne out by the control): ZarrStore._handle in bindings/python/holdfast/zarr.py. If the rank's handle has no `retry_for`, which is the default, it calls through a guest of its own (shared_store in sources.py), and nothing ties that guest to the rank.
