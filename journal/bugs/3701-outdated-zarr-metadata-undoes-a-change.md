# A Zarr array or group with outdated metadata undoes another program's attributes or append

Rank: 1. Status: fixed. Tests: `tests/science/test_zarr_operations.py`.

**Found by** a model fixing [bug 3700](3700-writers-of-one-chunk-lose-updates.md), as the same mistake elsewhere.

**How it showed.** Two programs opened an array. Each set an attribute, and only the second was left. Each appended a row, and the second row replaced the first.
Two that consolidated a group at once left out a member. Every call succeeded.

**Cause.** Zarr keeps the metadata that it opened an array with, and sets all of it for each change. The store's set was a plain put.

**Fix.** [A Zarr store replaces only the metadata that it last read or wrote](../zarr-versions.md#metadata), or raises `Conflict`.

**Proof for the rest.** Two arrays may be opened through one Zarr store. The first sets `a`, and the outdated second sets `b`, without `a`. The store gets the same calls, with the same bytes, if the first array
sets `a` and then calls `attrs.put({"b": ...})`, which must succeed. Zarr does not say which array calls. `test_arrays_of_one_store_write_what_they_were_given` checks that the store then has just what the last array has.

The first array may also come from a listing of its group, and what it has read may be another program's change. The store cannot tell whether the program goes on with that array or with the older one (`test_listing_a_group_opens_its_arrays_again`).
A read that is known to open nothing does not count: [bug 3800](3800-making-a-zarr-member-hides-a-change.md).
