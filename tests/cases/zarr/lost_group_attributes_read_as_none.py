"""A reset takes the `.zattrs` of a group of format 2. The group then opens with no attributes, and no error.

Promise: docs/zarr.md, "After a reset": for arrays and groups that were made before it, Holdfast raises an
error instead of returning wrong data. An array's `.zattrs` raises Lost.

Cause: `absent_chunks.check_not_lost` raises for `.zattrs` only if `.zarray` is beside it, not `.zgroup`.

With --control no range loses all its holders.
"""

# Needs: zarr.

from job import CONTROL, run
from losing import lose_and_reset


def scenario(job):
    ranks = job.ranks(8, copies=3)
    guest = job.guest()
    name = next(
        name
        for name in map("g{}".format, range(99))
        if len({*job.holders(f"{name}/.zattrs")} & {*job.holders(f"{name}/.zgroup")}) < 2
    )
    guest.must(
        "import zarr; _ = zarr.create_group(store.zarr(name), zarr_format=2, attributes={'datum': 3})",
        name=name,
    )
    lose_and_reset(job, ranks, job.holders(f"{name}/.zattrs")[: 2 if CONTROL else 3])
    got = guest("dict(zarr.open_group(store.zarr(name), mode='r').attrs)")
    assert got in ({}, {"datum": 3}, "Lost"), got
    return got == {} and "the group opens without the attributes that it was given"


run(scenario)
