# One read of a Zarr shard gives parts of two writes

Rank: 1. Status: open. Tests: `cases.zarr.read_of_one_shard_mixes_two_writes`.

**Found by** a model testing the fixes for Zarr, tables, erasures and resets.

**How it showed.** The only writer gave all elements of a shard one value with each write. A read of two of its chunks gave 5 and 6 (3 of 3 runs, and at 1a94ae0c; 0 of 2 with one chunk). The manual says that a shard is one value.

**Cause.** When the version changes, `ShardRead.get` takes the next chunk from the new value, though it has already given Zarr chunks of the old one.
