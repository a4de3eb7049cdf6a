"""A Zarr write that has raised Full goes on in the background. Once there is room again, it
overwrites what a later write has stored with no error.

With --control the room is made before the first write, which then succeeds.
"""

# Needs: zarr.

from job import CONTROL, run
from place import until

MAKE = """
import asyncio, itertools, zarr
from zarr.core.sync import sync

async def unfinished():
    return len(asyncio.all_tasks()) - 1

def write(index, value):
    try:
        array[index] = value
        return "ok"
    except holdfast.Full:
        return "Full"

def make_room():
    store.erase_prefix("old/").wait()

array = zarr.create_array(
    store.zarr("depth"), shape=(5000, 256), chunks=(1, 256), dtype="i4", compressors=None
)
for size in 60000, 1000:
    try:
        for n in itertools.count():
            store.put(f"old/{size}/{n}", bytes(size))
    except holdfast.Full:
        pass
"""
WRITE_TWICE = """
first = write(..., 1)
make_room()
while write(-1, 2) != "ok":
    pass
first
"""


def scenario(job):
    job.ranks(3, memory="32MiB")
    guest = job.guest()
    guest.must(MAKE)
    if CONTROL:
        guest.must("make_room()")
    first = guest(WRITE_TWICE)
    until(lambda: guest("sync(unfinished())") == 0, "Zarr to be idle", 120)
    last = guest("int(array[-1, 0])")
    return last != 2 and f"a write of 1 ended {first}, then one of 2 ok, and the row has {last}"


run(scenario)
