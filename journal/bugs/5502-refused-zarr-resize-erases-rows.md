# A Zarr resize that got `Conflict` had erased rows

Rank: 1. Status: fixed. Tests: `cases.zarr.refused_resize_erases_rows`, `tests/science/test_zarr_objects.py`.

**Found by** a model testing Zarr.

**How it showed.** The array kept its shape, and its last rows read as the fill value.

**Cause.** Zarr erases the chunks outside the new shape before it stores that shape.

**Fix.** During a resize the store only notes each chunk's version. It erases those versions once the shape is stored. `del group[name]` had the same order, and now stores nothing that could be refused: it consolidates afresh.
