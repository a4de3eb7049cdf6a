# Through a program's own Zarr store, a read gives another chunk of its shard, and a lost shard cannot be written

Rank: 1. Status: fixed. Tests: `cases.zarr.own_store_reads_other_chunk_of_shard`, `cases.zarr.own_store_cannot_write_lost_shard`, `tests/science/test_zarr_operations.py`.

**Found by** a model testing the fixes for Zarr, the recipes and guests.

**How it showed.** A subclass of `zarr.abc.store.Store` handed every call to `store.zarr(path)`. Beside the shard's only writer, an element that had always been 6 was read as 5 (3 of 3 runs; 0 of 1 without that class).
After a reset, `array[:] = 2` raised `Lost` (2 of 2; 0 of 1). Both cases pass just before the fix of [bug 3161](3161-read-of-one-shard-mixes-two-writes.md). 1a94ae0c has the wrong read, as bug 2920.

**Promise.** docs/zarr.md: a shard is one value, and is `Lost` only until you write all of it.

**Cause.** `pipeline_for` in zarr_hooks.py gives an array the `ChunkPipeline` only if its store is a `ZarrStore`, or a `WrapperStore` around one. Any other get has the plain `ChunkUse`, which compares no versions and replaces nothing.

**Fix.** The rules for a shard are also applied around the partial reads and writes of Zarr's `ShardingCodec`, which run once for each shard, whatever the store.
A write of Zarr's own pipelines is an [operation](2921-failed-write-overwrites-later-one.md), and the threads of the fused pipeline inherit it. Without that, an awaited write through such a store went on after an error.
All of this only sets context variables, which no other store reads.

| Option | Verdict |
|---|---|
| Give every array the `ChunkPipeline` | Arrays on other stores would lose their batches, and their pickles would need Holdfast |
| Make the pipeline's `concurrent_map` an operation | Tried. A cancelled write of the fused pipeline went on |

**Test.** Both cases showed the fault before the fix, and pass now, also with `--control`. The test file runs on two such stores too, with Zarr 3.1.1, 3.1.6 and 3.4.1, and checks that an array on another store keeps its pipeline.

**Cost.** Seven more functions of Zarr were wrapped, five of them private. Two went again with bug 3544. A write and a read of 400 tiny shards in memory took 0.97 s of CPU, against 0.95 s.
A program's own store must call Holdfast's in the caller's context, as `await` and `asyncio.to_thread` do.
