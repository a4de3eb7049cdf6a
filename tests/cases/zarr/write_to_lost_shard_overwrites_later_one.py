"""A write to an array with shards raises Lost, as it needs a shard that a reset took. It goes on in
the background, and overwrites what a later write has stored with no error.

With --control the array has chunks in place of the shards.
"""

# Needs: zarr.

from job import CONTROL, run
from losing import lose_and_reset
from place import until

MAKE = """
import asyncio, zarr
from zarr.core.sync import sync

async def unfinished():
    return len(asyncio.all_tasks()) - 1

array = zarr.create_array(store.zarr("depth"), shape=(300, 2), dtype="i4", **layout)
array[...] = 7
"""
WRITE_TWICE = """
try:
    array[:, 0] = 1
    first = "ok"
except holdfast.Lost:
    first = "Lost"
array[-1] = 2
first
"""


def scenario(job):
    ranks, guest = job.ranks(8, copies=3), job.guest()
    guest.must(MAKE, layout={"chunks": (1, 2)} if CONTROL else {"shards": (1, 2), "chunks": (1, 1)})
    spared = set(job.holders("depth/zarr.json"))
    lists = (job.holders(f"depth/c/{row}/0") for row in range(300))
    lose_and_reset(job, ranks, next(each for each in lists if len(spared & set(each)) < 2))
    assert guest(WRITE_TWICE) == "Lost"
    until(lambda: guest("sync(unfinished())") == 0, "Zarr to be idle", 120)
    last = guest("int(array[-1, 0])")
    return last != 2 and f"a write of 1 ended Lost, then one of 2 ok, and the row has {last}"


run(scenario)
