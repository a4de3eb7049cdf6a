# After a reset, an absent Zarr shard can never be written if the array ends within one of its chunks

Rank: 2. Status: fixed. Tests: `cases.zarr.shard_with_edge_chunk_is_unwritable_after_reset`, `cases.zarr.last_row_of_lost_shard_is_unwritable`.

**Found by** a model testing the clients and connectors.

**How it showed.** An array of 4 by 5 had shards of 4 by 4, with chunks of 2 by 2. After a reset, every write of the whole array raised `Lost`, also through Dask (3 of 3 runs; 0 of 2 with 4 by 6).
The manual says that it is `Lost` "until you write all of that chunk or shard". The release has no such check.

**Cause.** The fix of [bug 2740](2740-edge-shard-is-unwritable-after-reset.md) leaves out only the chunks that lie wholly beyond the edge. No write covers all of one that straddles it,
so Zarr merges the new elements with the stand-in's, which raises.

A model testing the operator's tools found it too.

**Fix.** The store's calls alone do not tell a write of all of a shard from one of a part, so the array's pipeline now says which it is (`chunk_pipeline.py`).
A lost shard counts as absent only for a write that covers all of it within the array. That replaces the stand-in.

Zarr's own flag for a complete chunk misses `array[4] = 2` where row 4 is all that the last chunk holds. So the selection is also compared with the array's shape, which mends that for plain chunks too.

**Test.** Both cases showed the fault before the fix. They pass now, also with `--control`.
