# After a reset, an absent Zarr shard at the edge of its array can never be written

Rank: 2. Status: fixed. Tests: `cases.zarr.edge_shard_is_unwritable_after_reset`.

**Found by** a model testing the fixes for erasures and resets.

**How it showed.** An array of 192 by 6 had shards of 4 by 4. After a reset, every write of the whole array raised `Lost` (3 of 3 runs; 0 of 1 with 192 by 8). The release has no such check.

**Cause.** The stand-in of bug 2460 (`lost_shards.py`) lists every inner chunk as present, also those beyond the edge of the array. No write covers those, so Zarr keeps them, and using their bytes raises.

**Fix.** The stand-in has only the chunks that lie within the array, at each level of shards.

**Test.** The case passes, also with `--control`.

The fix of its remainder, [bug 2928](2928-shard-with-edge-chunk-is-unwritable-after-reset.md), has since replaced the stand-in.
