# A dataset with Dask's default chunks could not be written

Rank: 3. Status: fixed. Tests: `cases.zarr.default_chunks_of_dask_are_refused`.

**Found by** a model testing long runs.

**How it showed.** `to_zarr` raised `InvalidArgument`.

**Cause.** Dask's chunks have 128 MiB, and a chunk was one value, of at most 64 MiB.

**Fix.** [A larger chunk is an array of bytes](../ordinary-sizes.md#large-zarr-chunks), whose commit is conditional.
