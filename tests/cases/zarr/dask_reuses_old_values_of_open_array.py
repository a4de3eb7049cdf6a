"""Dask gives the old values for `from_zarr(array)` after a write, if the same Zarr array is used again.

Promise: a read sees every write that was confirmed before it.

Cause: the name that Dask gives the store is now renewed only when metadata is read. So both Dask arrays
have one name, and the persisted chunks of the first stand for those of the second.

The control opens the array again.
"""

# Needs: zarr.

from job import CONTROL, run

CODE = """
import dask.array, zarr

array = zarr.create_array(store.zarr("out"), shape=(2,), dtype="i4")
array[:] = 1
before = dask.array.from_zarr(array).persist(scheduler="sync")
array[:] = 5
after = dask.array.from_zarr(zarr.open_array(store.zarr("out")) if reopens else array)
(after - before).compute(scheduler="sync").tolist()
"""


def scenario(job):
    job.ranks(3)
    change = job.guest()(CODE, reopens=CONTROL)
    return change != [4, 4] and f"the values went from 1 to 5, but Dask finds a change of {change}"


run(scenario)
