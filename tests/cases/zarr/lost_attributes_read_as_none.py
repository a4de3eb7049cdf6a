"""A reset takes the `.zattrs` of an array of format 2. It opens without its scale factor.

With --control no range loses all its holders.
"""

# Needs: zarr.

from job import CONTROL, run
from losing import lose_and_reset
from zarr_losses import reader


def scenario(job):
    ranks = job.ranks(8, copies=3)
    guest = reader(job)
    name = next(
        name
        for name in map("a{}".format, range(99))
        if len({*job.holders(f"{name}/.zattrs")} & {*job.holders(f"{name}/.zarray")}) < 2
    )
    guest.must(
        f"a = zarr.create_array(store.zarr({name!r}), shape=(4,), dtype='i2', zarr_format=2,"
        " attributes={'scale_factor': 0.5})"
    )
    lose_and_reset(job, ranks, job.holders(f"{name}/.zattrs")[: 2 if CONTROL else 3])
    got = guest(f"dict(existing(store, {name!r}).attrs)")
    print(got)
    assert got == {} or ("scale_factor" if CONTROL else "Lost") in str(got), got
    return got == {} and "the array opens without the attributes that it was given"


run(scenario)
