# After a reset, a write of all of a Zarr chunk raises `Lost` if the array has format 2 and the row is given by its index

Rank: 3. Status: fixed. Tests: `cases.zarr.last_row_of_format_2_is_unwritable`, `tests/science/test_zarr_operations.py`.

**Found by** a model testing the fixes for Zarr, the recipes and guests.

**How it showed.** An array of 5 by 3 had chunks of 4 by 4. After a reset, `array[4] = 2` raised `Lost` (2 of 2 runs; 0 of 1 with format 3). `array[4:] = 2` works.
In either format, `array.oindex[[4], :] = 2` raises it too. Both were so before the fix of [bug 2928](2928-shard-with-edge-chunk-is-unwritable-after-reset.md). 1a94ae0c has no such check.

**Promise.** docs/zarr.md: the chunk is `Lost` until you write all of it.

**Cause.** `_extent` in chunk_pipeline.py knows only the metadata of format 3, and `_covers` knows no list of indices.

**Fix.** `metadata_above` also finds a `.zarray`. A selection with lists of indices is applied to a mask of the chunk's extent, which it must fill.

**Test.** The case, and the test of lists and points in both formats, failed before the fix and pass now.

**Cost.** Only after a get has ended `Lost`: a second lookup for format 2, and a byte for each element of the chunk for a list.

**Behind a program's own store** it was [bug 3544](3544-own-store-cannot-write-lost-chunk-by-index.md).
