# The 64-bit integers of a pandas table or masked column are saved rounded, with OK

Rank: 1. Status: fixed. Tests: `cases.zarr.table_of_64_bit_ints_is_saved_rounded`.

**Found by** a model testing the clients and connectors.

**How it showed.** `put_array` of a `DataFrame` with a column of nanoseconds beside one of floats gave 1800000000000000001 back as 1800000000000000000. So did an `Int64` column with a masked element,
which came back as NaN (3 of 3 runs; in 2 of 2 the same values are refused as a list and as NumPy's masked array). It also shows at 1a94ae0c.
The manual says that types are never converted, and that masked elements are refused.

**Cause.** `exact_array` takes an object's `__array__` at its word, as [exact values](../exact-values.md) says but the manual does not. That of pandas converts to float64.

**Fix.** Each column of a table is compared with its place in the array, and a column with missing elements is refused.

**Test.** The case showed the fault for its finder, and passes now.

**Cost.** One comparison for each column whose type is not the array's.
