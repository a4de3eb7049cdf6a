# After a reset, a Zarr group of format 2 opened without its lost attributes

Rank: 1. Status: fixed. Tests: `cases.zarr.lost_group_attributes_read_as_none`.

**Found by** a model testing clients and connectors.

**How it showed.** With no error, in 4 runs of 4.

**Cause.** Only an array's absent `.zattrs` counted as lost.

**Fix.** So does that of a group that has not been written since the reset. Making a member no longer fills a parent's lost attributes with empty ones.
