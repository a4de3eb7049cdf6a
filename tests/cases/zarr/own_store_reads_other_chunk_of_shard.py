"""A program's own Zarr store hands its calls to Holdfast's. Beside the only writer of a shard, it
reads the elements of other places for a row that never changes, with no error.

With --control the reader uses Holdfast's store itself.
"""

# Needs: zarr.

from job import CONTROL, run
from own_zarr_store import OWN_STORE

MAKE = """
import zarr
array = zarr.create_array(store.zarr("depth"), shape=(4, 4), shards=(4, 4), chunks=(1, 1), dtype="i4")
array[1:] = numpy.arange(1, 13).reshape(3, 4)
"""
WRITE = """
for _ in range(300):
    array[0] = 99
    array[0] = 0
store.put("done", b"")
None
"""
READ = """
seen = set()
while "done" not in store and seen <= {6}:
    try:
        seen.add(int(array[2, 1]))
    except (RuntimeError, ValueError):  # Bytes that are no chunk at all.
        seen.add("undecodable")
seen
"""


def scenario(job):
    job.ranks(3)
    writer, reader = job.guest(), job.guest()
    writer.must(MAKE)
    reader.must(OWN_STORE)
    reader.must(f"array = zarr.open_array({'' if CONTROL else 'Own'}(store.zarr('depth')))")
    assert reader("int(array[2, 1])") == 6
    reader.start(READ)
    writer.start(WRITE)
    seen = reader.answer(300)
    assert isinstance(seen, set), seen
    return seen - {6} and f"an element that has always been 6 was read as {seen - {6}}"


run(scenario)
