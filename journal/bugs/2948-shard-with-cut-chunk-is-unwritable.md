# After a reset, an absent Zarr shard can never be written if the array's edge cuts its inner chunks

Rank: 2. Status: open. Tests: `cases.zarr.shard_with_cut_chunk_is_unwritable_after_reset`.

**Found by** a model testing the operator's tools.

**How it showed.** An array of 192 by 7 had shards of 4 by 4 and chunks of 2 by 2. After a reset, every write of the whole array raised `Lost`, in 3 of 3 runs and 0 of 3 with 192 by 6. The release has no such check. The promise: a lost chunk can be written again whole.

**Cause** (read, not proved by a fix). It is what is left of bug 2740. The sharding codec of Zarr knows only the shape of the shard, so it takes a write that ends at the edge of the array for part of a chunk. It then reads the old bytes, and the stand-in raises.
