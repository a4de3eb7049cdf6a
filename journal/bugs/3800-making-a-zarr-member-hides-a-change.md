# After it has made a member, an outdated Zarr group undoes another program's attributes

Rank: 1. Status: fixed. Tests: `tests/science/test_zarr_operations.py`.

**Found by** a model testing the fix of [bug 3701](3701-outdated-zarr-metadata-undoes-a-change.md).

**How it showed.** Two programs opened a group of format 3. One set an attribute. The other made an array and then set another attribute, which erased the first. Every call succeeded (3 of 3 runs).

**Cause.** Zarr gets each parent of a new member, to check that it is no array. The store took that for an opening of the group, and of the members in its consolidated metadata.

**Fix.** Zarr follows that get with `set_if_not_exists` of the same key, and uses that call for nothing else. The store then takes the read back.

**Test.** `test_making_a_member_does_not_hide_a_change` failed in five of its six forms for format 3, and passes now.

**The rest,** two objects of one Zarr store, was closed by a proof that a store cannot tell them apart. That is true of a store, but Holdfast also wraps Zarr. [It now asks the object](../zarr-objects.md), and the fix above is deleted.
