# Zarr writers get `Conflict` for metadata, though they would undo nothing

Rank: 2. Status: fixed. Tests: `tests/science/test_zarr_operations.py`.

**Found by** a model testing the fix of [bug 3701](3701-outdated-zarr-metadata-undoes-a-change.md), which caused it. No release had it.

**How it showed.** Four programs each wrote a group of their own with xarray's defaults, or appended to it. In 5 of 12 runs some got `Conflict`. Before that fix, all 12 runs were right.

**Cause.** Each `to_zarr` ends by consolidating the root. Reading the code showed three more false conflicts:

- A group that drops its consolidated metadata was refused if that had changed.
- In format 2, attributes that were absent and are now `{}` counted as changed.
- A miss did not replace what the store knew of an erased array. Two makers of the same new array then looked like two appends.

**Fix.** If only the copies of the members differ, the store has Zarr consolidate the group again. The other three are accepted.

**Test.** `test_consolidating_drops_no_later_member` and a test for each of the three failed before the fix, and pass now. So do 16 of 16 runs with eight programs.
