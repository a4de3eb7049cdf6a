# After a reset, an absent Zarr shard can never be written if the array ends within one of its chunks

Rank: 2. Status: open. Tests: `cases.zarr.shard_with_edge_chunk_is_unwritable_after_reset`.

**Found by** a model testing the clients and connectors.

**How it showed.** An array of 4 by 5 had shards of 4 by 4, with chunks of 2 by 2. After a reset, every write of the whole array raised `Lost`, also through Dask (3 of 3 runs; 0 of 2 with 4 by 6).
The manual says that it is `Lost` "until you write all of that chunk or shard". The release has no such check.

**Cause.** The fix of [bug 2740](2740-edge-shard-is-unwritable-after-reset.md) leaves out only the chunks that lie wholly beyond the edge. No write covers all of one that straddles it,
so Zarr merges the new elements with the stand-in's, which raises.

A model testing the operator's tools found it too.

**Open.** Zarr decodes that chunk both for a write of all of it and for a write of a part, and the store sees the same calls. Giving it the fill value would let a partial write hide the loss.
Deleting the shard through the Zarr store, before the write, gives it up on purpose.
