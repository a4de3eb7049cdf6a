# An append by xarray that a later one overtook left a row of fill values

Rank: 1. Status: fixed. Tests: `cases.zarr.overtaken_xarray_append_leaves_empty_row`.

**Found by** a model testing the fixes of Zarr. Release 0.7.0 has it too.

**How it showed.** It got `Conflict` after it had enlarged the variables, and its repeat added its time again.

**Cause.** Zarr pads a last chunk by the shape that it holds, and the store refused that, as it would erase the later row.

**Fix.** A write now has the stored shape anyway, so it tells Zarr that such a chunk is written only in part.

**Limit.** Two appends that write one chunk at the same moment still conflict, like any two writes of it. The error then names the chunk, and the manual says what to do.
