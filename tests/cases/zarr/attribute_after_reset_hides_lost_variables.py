"""A reset takes some variables of a dataset with no consolidated metadata. A model that runs on sets an
attribute of the group, as it does in each cycle. `open_zarr` then gives the dataset without those
variables, and nobody has had an error.

Promise: A14 (the listing of an older unconsolidated group raises Lost). The manual names only
`update_attributes({})` as the way to accept the loss.

Cause: `absent_chunks.noting_group` takes any put of a group's metadata as that consent, also one that
changes it.

In the control no attribute is set.
"""

# Needs: zarr.

from job import CONTROL, run
from losing import lose_and_reset

VARIABLES = 40


def scenario(job):
    ranks = job.ranks(8, copies=3)
    guest = job.guest()
    guest.must(f"""
import xarray, zarr
dataset = xarray.Dataset({{f"v{{n}}": ("x", [1.0]) for n in range({VARIABLES})}})
dataset.to_zarr(store.zarr("out"), consolidated=False)
group = zarr.open_group(store.zarr("out"))""")
    spared = set(job.holders("out/zarr.json"))
    lists = (job.holders(f"out/v{n}/zarr.json") for n in range(VARIABLES))
    lose_and_reset(job, ranks, next(each for each in lists if len(spared & set(each)) < 2))
    if not CONTROL and guest("group.attrs['cycle'] = 7") == "Lost":
        return None
    got = guest("len(xarray.open_zarr(store.zarr('out'), consolidated=False))")
    assert got == "Lost" or got < VARIABLES, got
    return got != "Lost" and f"the dataset opens with {got} of {VARIABLES} variables"


run(scenario)
