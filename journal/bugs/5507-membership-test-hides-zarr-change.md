# After `name in group`, an append overwrote another program's row

Rank: 1. Status: fixed. Tests: `cases.zarr.membership_test_lets_append_overwrite_row`.

**Found by** a model testing clients and connectors.

**How it showed.** The append succeeded, in 3 runs of 3. A failed `create_array` did the same.

**Cause.** The store took any get of metadata for an opening.

**Fix.** [An object changes the store only if its own metadata is the stored one](../zarr-objects.md).
