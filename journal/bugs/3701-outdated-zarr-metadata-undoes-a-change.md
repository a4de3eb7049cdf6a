# A Zarr array or group with outdated metadata undoes another program's attributes or append

Rank: 1. Status: fixed. Tests: `tests/science/test_zarr_operations.py`.

**Found by** a model fixing [bug 3700](3700-writers-of-one-chunk-lose-updates.md), as the same mistake elsewhere.

**How it showed.** Two programs opened an array. Each set an attribute, and only the second was left. Each appended a row, and the second row replaced the first.
Two that consolidated a group at once left out a member. Every call succeeded.

**Cause.** Zarr keeps the metadata that it opened an array with, and sets all of it for each change. The store's set was a plain put.

**Fix.** [A Zarr store replaces only the metadata that it last read or wrote](../zarr-versions.md#metadata), or raises `Conflict`.

**The rest,** two objects of one Zarr store, was closed by a proof that a store cannot tell them apart. That is true of a store, but Holdfast also wraps Zarr. [It now asks the object](../zarr-objects.md), and the fix above is deleted.
