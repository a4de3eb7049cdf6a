"""A program opens a Zarr array and only then imports Dask. Its first Dask write fails in one task, and it
writes the array again. A leftover task on Dask's threads then replaces the later values, with no error.

Promise: A13, and docs/zarr.md: a failed write stores no more chunks, and "the same holds for the tasks on
Dask's threads in your process".

Cause: `dask_hooks.install_if_loaded` runs only in a call of the Zarr store. If Dask was imported since the
last one, the hook is installed from inside the run, whose tasks so belong to no operation.

In the control Dask is imported first.
"""

# Needs: zarr.

from job import CONTROL, run

WRITE = """
import zarr
if is_control:
    import dask.array
array = zarr.create_array(store.zarr("out"), shape=(2,), chunks=(1,), dtype="i4")

import dask.array
has_begun, may_end = threading.Event(), threading.Event()

def compute(block):
    if block[0] == 0:
        has_begun.wait(20)
        raise ValueError("bad input")
    has_begun.set()
    may_end.wait(20)  # It only takes long.
    return block * 0 + 1

source = dask.array.arange(2, chunks=1, dtype="i4").map_blocks(compute, meta=numpy.empty(0, "i4"))
try:
    source.store(array, lock=False, num_workers=2)
except ValueError:
    array[:] = 2
may_end.set()
time.sleep(2)
array[:].tolist()
"""


def scenario(job):
    job.ranks(3)
    got = job.guest()(WRITE, is_control=CONTROL)
    assert got in ([2, 2], [2, 1]), got
    return got != [2, 2] and f"a later write of [2, 2] reads as {got}"


run(scenario)
