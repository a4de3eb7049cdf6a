# Zarr writers that share a chunk lose acknowledged writes

Rank: 1. Status: fixed. Tests: `cases.zarr.writers_of_one_chunk_lose_updates`, `tests/science/test_zarr_operations.py`, `tests/science/test_xarray.py`.

**Found by** a model reviewing the open bugs of rank 1. The manual said "writers must not share one", and nothing checked that.

**How it showed.** Two programs wrote different elements of one chunk. All 400 writes succeeded, and 159 to 174 were lost (3 of 3 runs; none with a chunk each).

**Cause.** Zarr gets the chunk, changes it and sets it. The store's set was a plain put, and its delete, for a chunk of fill values, a plain erase.

**Fix.** [A write replaces only the version of each chunk that was there when it began](../zarr-versions.md), or raises `Conflict`. That covers shards, erasures and a program's own store.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`. With four writers, a dead node and a paused one, the array has exactly the writes that succeeded.

**Not the store's.** A program's own store may answer Zarr's get from an outdated cache. Holdfast then gets only a set, as it does from a program that means to store those bytes.
