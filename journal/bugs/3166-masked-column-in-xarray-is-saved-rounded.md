# A masked column of 64-bit integers is saved rounded if xarray holds it

Rank: 1. Status: fixed. Tests: `cases.zarr.masked_column_in_xarray_is_saved_rounded`.

**Found by** a model testing the fixes for Zarr, tables, erasures and resets.

**How it showed.** `put_array` of a variable from `DataFrame.to_xarray()` gave 1800000000000000001 back as 1800000000000000000, and its masked element as NaN (2 of 2 runs, and at 1a94ae0c; in 2 of 2 the column itself is refused). The manual says that types are never converted, and that masked elements are refused.

**Cause.** xarray keeps pandas' `Int64` array, but has no `isna`. So `_check_columns` passes what its `__array__` has converted. It is another form of bug 2923.

**Fix.** The check looks at the `data` of xarray's variables.

**Test.** The case passes now, also with `--control`.

**Cost.** None is known.
