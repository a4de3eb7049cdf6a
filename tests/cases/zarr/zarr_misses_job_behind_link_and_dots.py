"""A Zarr store looks for its job in another directory than its handle did, if the path has `link/..`.

With HOLDFAST_DIR=$SCRATCH/../job, where $SCRATCH is a symbolic link, the ranks and plain calls work.
The first Zarr call says that no job has started.

Promise: docs/zarr.md ("They attach as guests, or open the snapshot").
With --control the path has no link.
Needs: NumPy, Zarr 3.1.
"""

# Needs: zarr.

import importlib.util
import os

from job import CONTROL, run
from place import give_up

CODE = """
import zarr
store = holdfast.attach(path)
store.put("plain", b"value")
try:
    got = zarr.create_array(store.zarr("out"), data=numpy.arange(3))[:].tolist()
except holdfast.Error as error:
    got = str(error)
got
"""


def scenario(job):
    job.ranks(3)
    for name in "scratch", "home":
        os.mkdir(f"{job.root}/{name}")
    os.symlink(job.root + "/scratch", job.root + "/home/scratch")
    got = job.process()(CODE, path=job.root + ("" if CONTROL else "/home") + "/scratch/../job")
    print("writing and reading an array gave:", got)
    return got != [0, 1, 2] and "the handle's plain calls work, and its Zarr store does not"


if not importlib.util.find_spec("zarr"):
    give_up("it needs Zarr")
run(scenario)
