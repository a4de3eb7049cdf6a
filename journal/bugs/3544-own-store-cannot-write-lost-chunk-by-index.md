# Through a program's own Zarr store, a lost chunk cannot be written by a list of indices

Rank: 3. Status: fixed. Tests: `cases.zarr.own_store_cannot_write_lost_chunk_by_index`, `tests/science/test_zarr_operations.py`.

**Found by** a model testing the fixes for Zarr, series and `run`.

**How it showed.** An array of one chunk had no shards. After a reset, `array.oindex[[0, 1], :] = 2` raised `Lost` (2 of 2 runs; 0 of 1 on Holdfast's store itself; also at 4c9eb8be). 1a94ae0c has no such check.

**Promise.** docs/zarr.md: the chunk is `Lost` until you write all of it.

**Cause** (read). Behind such a store, only the sharding codec says what a get is for (bug 3481). So the fix of bug 3482 does not reach a plain chunk.

**Fix.** The wrapper of Zarr's pipelines now tells the store the selection of each chunk of a write, as [the rule for versions](../zarr-versions.md) needs its chunks anyway. That replaces two wrappers of the sharding codec.

**Cost.** A program's own store may rename the chunks themselves, and not only their folder. Behind it, a lost shard takes only a write of that shard alone, and a lost plain chunk only a write by slices.
