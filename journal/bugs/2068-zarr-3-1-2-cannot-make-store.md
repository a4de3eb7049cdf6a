# With Zarr 3.1.2, `store.zarr` raises TypeError, so no Zarr store can be made at all

Rank: 3. Status: fixed. Tests: `cases.zarr.zarr_3_1_2_cannot_make_store`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: docs/zarr.md, "It needs Zarr 3.1 or later".
With --control it is the newest Zarr for this Python.

**Cause** (shown by the message): until 3.1.3, Zarr's Store had two more abstract members, `set_partial_values` and `supports_partial_writes`. ZarrStore in bindings/python/holdfast/zarr.py has neither, and the tests run only with the newest Zarr.

**Fix.** The store has both members. `.ci/conda` runs the tests with the newest Zarr, and with 3.1.1, the oldest 3.1 that could be had from conda-forge. 3.1.0 is untested.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
