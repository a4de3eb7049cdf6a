# A Zarr array with an outdated shape erases rows that another program has appended

Rank: 1. Status: fixed. Tests: `tests/science/test_zarr_operations.py`.

**Found by** a model testing the fix of [bug 3700](3700-writers-of-one-chunk-lose-updates.md).

**How it showed.** An array had three rows in chunks of two. Another program appended a fourth. The first program then wrote its third row, and the fourth became the fill value. Every call succeeded, and none overlapped.

**Cause.** If a write covers all that an array has of an edge chunk, Zarr pads it with the fill value and does not get it. The version was the one that the write began with, so the put succeeded.

**Fix.** Before it replaces such a chunk, a write reads the array's stored shape. It raises `Conflict` if the chunk now has rows that the write does not cover.
It reads the shape after the versions, so a later append fails the conditional put instead.

**Test.** `test_an_outdated_shape_erases_no_appended_row` failed in 68 of its 96 forms, and passes now.

**Cost.** One more batch of gets, or two in format 2, for a write that replaces an edge chunk which is already stored.
