# After a reset, setting an attribute of a Zarr group hid its lost members

Rank: 1. Status: fixed. Tests: `cases.zarr.attribute_after_reset_hides_lost_variables`.

**Found by** a model testing clients and connectors.

**How it showed.** xarray opened 35 of 40 variables, and nobody had an error.

**Cause.** Any put of a group's metadata counted as consent to the loss.

**Fix.** Only the call that the manual names does: `update_attributes({})`.
