# In format 2, a Zarr append that gets `Conflict` still adds its rows, with the fill value

Rank: 2. Status: fixed. Tests: `tests/science/test_zarr_operations.py`.

**Found by** a model testing the fix of [bug 3701](3701-outdated-zarr-metadata-undoes-a-change.md), which caused it. No release had it.

**How it showed.** Another program had set an attribute. An append raised `Conflict`, and was repeated as the error says. The array then had a row of fill values before the new row.

**Cause.** Format 2 puts the shape and the attributes as two keys, and only the second put was refused.

**Fix.** A put that changes the shape first checks the attributes.

**Test.** `test_a_refused_append_leaves_no_empty_row` failed before the fix, and passes now.

**Limit.** The two puts are not atomic, as in any store. If the attribute is set between them, the append fails after its resize, as it does if a chunk's put fails. The manual says to check the shape after such an error.
