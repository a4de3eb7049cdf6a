# Racing consolidations left out a group that had been rewritten

Rank: 1. Status: fixed. Tests: `cases.zarr.racing_consolidation_drops_rewritten_group`.

**Found by** a model testing Zarr.

**How it showed.** Both calls of `to_zarr` succeeded, and `open_zarr` showed an empty dataset.

**Cause.** One program listed the members while the other's were erased. The other then stored the same copies as in its last cycle, and digests showed no change.

**Fix.** A consolidation notes the version before it lists, puts on that version, and otherwise begins again.
