# Appends through a reopened, consolidated Zarr group overwrote each other

Rank: 1. Status: fixed. Tests: `cases.zarr.reopened_group_overwrites_appended_rows`.

**Found by** a model testing Zarr.

**How it showed.** Each append succeeded, and took the row of the one before.

**Cause.** The store accepted a put if either its last direct read or its last read of a group's copy was current. The array had come from the other one.

**Fix.** [An object changes the store only if its own metadata is the stored one](../zarr-objects.md). The case now also demands that the first append succeeds.
