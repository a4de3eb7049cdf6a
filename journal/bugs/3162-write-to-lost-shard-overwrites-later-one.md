# A Zarr write that has raised `Lost` for a shard goes on, and overwrites a later write

Rank: 1. Status: fixed. Tests: `cases.zarr.write_to_lost_shard_overwrites_later_one`, `tests/science/test_zarr_operations.py`.

**Found by** a model testing the fixes for Zarr, tables, erasures and resets.

**How it showed.** After a reset, `array[:, 0] = 1` raised `Lost`, and `array[-1] = 2` succeeded. That row then had 1 (3 of 3 runs; 0 of 2 without shards). At 1a94ae0c the first write does not end `Lost`. The manual says that a write that has raised an error of the store writes no more.

**Cause.** The get of a lost shard succeeds with a stand-in, and `_Missing._data` raises later, in Zarr's codec. That is outside `for_chunk`, so the fix of bug 2921 cancels nothing.

**Fix.** That of [bug 2921](2921-failed-write-overwrites-later-one.md): any error ends the whole operation, wherever it arises. The stand-in is gone too.

**Test.** The case showed the fault before the fix. It passes now, also with `--control`. The test file has an error from a chunk that cannot be decoded.
