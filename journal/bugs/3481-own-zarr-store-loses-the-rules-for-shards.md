# Through a program's own Zarr store, a read gives another chunk of its shard, and a lost shard cannot be written

Rank: 1. Status: open. Tests: `cases.zarr.own_store_reads_other_chunk_of_shard`, `cases.zarr.own_store_cannot_write_lost_shard`.

**Found by** a model testing the fixes for Zarr, the recipes and guests.

**How it showed.** A subclass of `zarr.abc.store.Store` handed every call to `store.zarr(path)`. Beside the shard's only writer, an element that had always been 6 was read as 5 (3 of 3 runs; 0 of 1 without that class).
After a reset, `array[:] = 2` raised `Lost` (2 of 2; 0 of 1). Both cases pass just before the fix of [bug 3161](3161-read-of-one-shard-mixes-two-writes.md). 1a94ae0c has the wrong read, as bug 2920.

**Promise.** docs/zarr.md: a shard is one value, and is `Lost` only until you write all of it.

**Cause.** `pipeline_for` in zarr_hooks.py gives an array the `ChunkPipeline` only if its store is a `ZarrStore`, or a `WrapperStore` around one. Any other get has the plain `ChunkUse`, which compares no versions and replaces nothing.
