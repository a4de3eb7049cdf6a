"""While the only writer of a shard changes one row, a reader of another row, which never changes,
gets the elements of other places, with no error.

With --control the array has the same chunks and no shards.
"""

# Needs: zarr.

from job import CONTROL, run

MAKE = """
import zarr
array = zarr.create_array(store.zarr("depth"), shape=(4, 4), shards=shards, chunks=(1, 1), dtype="i4")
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
    writer.must(MAKE, shards=None if CONTROL else (4, 4))
    reader.must('import zarr; array = zarr.open_array(store.zarr("depth"), mode="r")')
    assert reader("int(array[2, 1])") == 6
    reader.start(READ)
    writer.start(WRITE)
    seen = reader.answer(300)
    assert isinstance(seen, set), seen
    return seen - {6} and f"an element that has always been 6 was read as {seen - {6}}"


run(scenario)
