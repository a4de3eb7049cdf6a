# One read of a Zarr shard gives parts of two writes

Rank: 1. Status: fixed. Tests: `cases.zarr.read_of_one_shard_mixes_two_writes`, `tests/science/test_zarr_operations.py`.

**Found by** a model testing the fixes for Zarr, tables, erasures and resets.

**How it showed.** The only writer gave all elements of a shard one value with each write. A read of two of its chunks gave 5 and 6 (3 of 3 runs, and at 1a94ae0c; 0 of 2 with one chunk). The manual says that a shard is one value.

**Cause.** When the version changes, `ShardRead.get` takes the next chunk from the new value, though it has already given Zarr chunks of the old one.

**Fix.** A store cannot take back chunks that it has given, but the array's pipeline can begin again (`chunk_pipeline.py`). All parts of a shard must have the version of its index.
If one does not, that shard's read is repeated on one get of the whole value, which no writer can disturb. No index is parsed, so any layout works, and `shard_reads.py` is gone.

**Test.** The case showed the fault before the fix. It passes now, also with `--control`. The test file changes or erases a shard just after its index is read.

**Cost.** A read that meets a write moves the whole shard once. Zarr's `codec_pipeline.batch_size` has no effect on these arrays.
