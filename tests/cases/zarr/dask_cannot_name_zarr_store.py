"""With Dask's setting `tokenize.ensure-deterministic`, reading or writing a job's dataset raises
TokenizationError. It worked in the release.

Promise: A10 (`store.zarr` serves Zarr, xarray and Dask).

Cause: `ZarrStore.__getstate__` puts a new random token into each pickle, and Dask compares two pickles.
A token for each opening would do.

The control leaves the setting off.
"""

# Needs: zarr.

from job import CONTROL, run

CODE = """
import dask, dask.array, zarr
zarr.create_array(store.zarr("out"), data=numpy.ones(4))
try:
    with dask.config.set({"tokenize.ensure-deterministic": is_strict}):
        total = float(dask.array.from_zarr(store.zarr("out")).sum().compute())
except dask.tokenize.TokenizationError as error:
    total = repr(error)
total
"""


def scenario(job):
    job.ranks(3)
    total = job.guest()(CODE, is_strict=not CONTROL)
    return total != 4 and f"the sum is {total}"


run(scenario)
