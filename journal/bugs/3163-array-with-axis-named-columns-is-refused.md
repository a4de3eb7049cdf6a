# `put_array` refuses an xarray variable with an axis named `columns`

Rank: 3. Status: fixed. Tests: `cases.zarr.array_with_axis_named_columns_is_refused`.

**Found by** a model testing the fixes for Zarr, tables, erasures and resets.

**How it showed.** A `DataArray` of floats with the axes `rows` and `columns` was `InvalidArgument`. An attribute of that name raised `TypeError` (3 of 3 runs; 0 of 2 with another name; 0 of 1 at 1a94ae0c). A pandas column or table with a row named `null_count` is refused too, as is the `.array` of a plain column of floats with a NaN.

**Cause.** `_check_columns`, from the fix of bug 2923, looks for `columns` and `null_count` on the object. xarray and pandas give their labels as attributes.

**Fix.** Those names are looked up on the object's type.

**Test.** The case passes now, also with `--control`.

**Cost.** None.
