"""After a reset, xarray cannot write a new dataset to a group of a new store: the root that Zarr
makes for it passes for one that may have lost members.

With --control there is no reset.
"""

# Needs: zarr.

from job import CONTROL, run
from losing import lose_and_reset

WRITE_AND_READ = """
xarray.Dataset({"depth": ("x", [1.5])}).to_zarr(store.zarr("new"), group="ocean")
float(xarray.open_zarr(store.zarr("new"), group="ocean").depth[0])
"""


def scenario(job):
    ranks, guest = job.ranks(8, copies=3), job.guest()
    guest.must("import xarray")
    if not CONTROL:
        lose_and_reset(job, ranks, job.holders("key"))
    read = guest(WRITE_AND_READ)
    return read != 1.5 and f"a dataset that was first written after the reset gave {read}"


run(scenario)
