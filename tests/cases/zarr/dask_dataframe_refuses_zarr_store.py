"""`xarray.open_zarr(store.zarr("out")).to_dask_dataframe()` raises TokenizationError, with Dask's default
settings. So does `dask.dataframe.from_map` with a Zarr array. Both worked in the release.

Promise: A10 (`store.zarr` serves Zarr, xarray and Dask).

Cause: `ZarrStore.__getstate__` puts a new random token into each pickle. Dask's data frames always demand
that two pickles of one object agree. A token for each opening would do.

The control computes the sum without a data frame.
"""

# Needs: zarr.

import os
from pathlib import Path

from job import CONTROL, run

CODE = """
import warnings, dask.dataframe, xarray
warnings.simplefilter("ignore")
xarray.Dataset({"a": ("t", numpy.ones(4))}).to_zarr(store.zarr("out"))
dataset = xarray.open_zarr(store.zarr("out"))
try:
    total = float((dataset.to_dask_dataframe() if as_frame else dataset).a.sum().compute())
except dask.tokenize.TokenizationError as error:
    total = repr(error)[:80]
total
"""


def scenario(job):
    job.ranks(3)
    # The environment's Arrow needs newer libraries than the system's.
    libraries = str(Path(os.environ["CASES_ZARR_PATH"]).parents[1])
    guest = job.add({**job.quiet_env(), "LD_LIBRARY_PATH": libraries}, waits=True, loads="numpy")
    guest.must("store = holdfast.attach(retry_for=60)")
    total = guest(CODE, as_frame=not CONTROL)
    assert total == 4 or "TokenizationError" in total, total
    return total != 4 and f"the sum is {total}"


run(scenario)
