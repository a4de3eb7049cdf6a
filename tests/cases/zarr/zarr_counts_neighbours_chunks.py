"""For a Zarr array "u" beside one named "u10", `nbytes_stored` counts both, and `nchunks_initialized`
and `info_complete` raise ValueError. On Zarr's store of files all three are right.

Promise: docs/zarr.md (`store.zarr` serves Zarr 3.1 and xarray).
With --control the neighbour is named "v10".
Needs: NumPy, Zarr 3.1.
"""

# Needs: zarr.

import importlib.util

from job import CONTROL, run
from place import give_up

CODE = """
import zarr

def figures(where):
    group = zarr.open_group(where)
    array = group.create_array("u", data=numpy.arange(1, 101), chunks=(10,))
    group.create_array(neighbour, data=numpy.arange(1, 1001), chunks=(10,))
    try:
        return array.nbytes_stored(), array.nchunks_initialized
    except ValueError as error:
        return array.nbytes_stored(), str(error)

figures(store.zarr("out")), figures(zarr.storage.LocalStore(folder))
"""


def scenario(job):
    rank = job.ranks(3)[0]
    got, right = rank(CODE, neighbour="v10" if CONTROL else "u10", folder=job.root + "/files")
    print("bytes and chunks in the job:", got, "and in files:", right)
    return got != right and "the array's figures include its neighbour's keys"


if not importlib.util.find_spec("zarr"):
    give_up("it needs Zarr")
run(scenario)
