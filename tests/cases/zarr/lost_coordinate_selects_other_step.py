"""A reset takes the metadata of a dataset's coordinate. xarray then opens the dataset without it,
and a selection by its labels gives the values of another step, with no error.

With --control the reset takes another key.
"""

# Needs: zarr.

import itertools

from job import CONTROL, run
from losing import lose_and_reset

WRITE = """
import xarray
dataset = xarray.Dataset({"depth": ("hour", [1.5, 2.5, 3.5])}, {"hour": [1, 2, 3]})
dataset.to_zarr(store.zarr(name), consolidated=False)
None
"""
READ = "float(xarray.open_zarr(store.zarr(name), consolidated=False).depth.sel(hour=2))"
SPARED = "zarr.json", "depth/zarr.json", "depth/c/0", "hour/c/0"


def scenario(job):
    ranks = job.ranks(8, copies=3)
    taken, *spared = ("other",) * CONTROL + ("hour/zarr.json", *SPARED)
    for name in map("out{}".format, itertools.count()):
        dead = job.holders(f"{name}/{taken}")
        if all(set(job.holders(f"{name}/{key}")) - set(dead) for key in spared):
            break
    guest = job.guest()
    guest.must(WRITE, name=name)
    assert guest(READ) == 2.5
    lose_and_reset(job, ranks, dead)
    assert guest(f'"{name}/hour/zarr.json" in store') is CONTROL
    read = guest(READ)
    return read not in (2.5, "Lost") and f"the depth at hour 2 was 2.5, and is read as {read}"


run(scenario)
