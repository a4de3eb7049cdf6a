"""A reset takes the metadata of a group and of its coordinate. Adding a variable makes the group
again, and a selection by the coordinate's labels then gives another step's values, with no error.

With --control the reset spares the group's metadata.
"""

# Needs: zarr.

import itertools

from job import CONTROL, run
from losing import lose_and_reset

WRITE = """
import xarray
dataset = xarray.Dataset({"depth": ("hour", [1.5, 2.5, 3.5])}, {"hour": [1, 2, 3]})
_ = dataset.to_zarr(store.zarr(name), consolidated=False)
"""
ADD = '_ = xarray.Dataset({"wind": 1}).to_zarr(store.zarr(name), mode="a", consolidated=False)'
READ = "float(xarray.open_zarr(store.zarr(name), consolidated=False).depth.sel(hour=2))"
IS_TAKEN = {"zarr.json": not CONTROL, "depth/zarr.json": False, "depth/c/0": False}


def scenario(job):
    ranks = job.ranks(8, copies=3)
    for name in map("out{}".format, itertools.count()):
        dead = set(job.holders(f"{name}/hour/zarr.json"))
        if all((set(job.holders(f"{name}/{key}")) == dead) == IS_TAKEN[key] for key in IS_TAKEN):
            break
    guest = job.guest()
    guest.must(WRITE, name=name)
    assert guest(READ) == 2.5
    lose_and_reset(job, ranks, dead)
    assert guest(ADD) in (None, "Lost")
    read = guest(READ)
    return read not in (2.5, "Lost") and f"the depth at hour 2 was 2.5, and is read as {read}"


run(scenario)
