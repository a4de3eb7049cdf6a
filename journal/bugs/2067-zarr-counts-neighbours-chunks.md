# Zarr's array "u" also counts the chunks of "u10"

Rank: 3. Status: fixed. Tests: `cases.zarr.zarr_counts_neighbours_chunks`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: docs/zarr.md (`store.zarr` serves Zarr 3.1 and xarray).
With --control the neighbour is named "v10".

**Cause** (read, and borne out by the control): Zarr 3.1 gives `list_prefix` and `getsize_prefix` an array's path with no slash after it. ZarrStore.list_prefix in bindings/python/holdfast/zarr.py scans for that text, as the abstract class words it, and there is no getsize_prefix of its own. Zarr's LocalStore takes it for a folder. Zarr's MemoryStore has the same fault.

**Fix.** `list_prefix` takes its prefix for a folder, as Zarr's stores of files do.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** A prefix that ends within a name lists nothing.
