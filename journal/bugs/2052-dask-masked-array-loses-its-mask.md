# A masked Dask array is stored with OK, and its masked elements come back as data

Rank: 1. Status: fixed. Tests: `cases.zarr.dask_masked_array_loses_its_mask`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** The same array, once computed, is refused. It holds for `put_array`, and a checkpoint's `put` and `put_fields`.
Promise: __init__.py ("refuses pointers and masked elements").
With --control the array is computed first, which gives NumPy's masked array.

**Cause** (read, and borne out by the control): _unmasked in bindings/python/holdfast/arrays.py looks for a mask in what `__array__` gives, and Dask's has dropped it by then.

**Fix.** `exact_array` computes a Dask collection itself, and then looks for the mask.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
