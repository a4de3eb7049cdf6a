# In Zarr's format 2, attributes that got `Conflict` were stored

Rank: 1. Status: fixed. Tests: `cases.zarr.refused_format_2_attributes_are_stored`, `tests/science/test_zarr_objects.py`.

**Found by** a model testing clients and connectors.

**How it showed.** In 4 runs of 4.

**Cause.** `.zarray` and `.zattrs` were judged apart.

**Fix.** One check of both serves both puts, and a document that has not changed is not put.
