"""The only writer of a shard gives all its elements one value with each write. A read of two of its
chunks gets a mix of two writes, which the shard never held.

With --control the array is one chunk, and has no shards.
"""

# Needs: zarr.

from job import CONTROL, run

MAKE = """
import zarr
array = zarr.create_array(store.zarr("depth"), shape=(4,), dtype="i4", **layout)
array[:] = 1
"""
WRITE = """
for step in range(2, 300):
    array[:] = step
_ = store.put("done", b"")
"""
READ = """
read = [1, 1]
while read[0] == read[1] and "done" not in store:
    read = array[:2].tolist()
read
"""


def scenario(job):
    job.ranks(3)
    writer, reader = job.guest(), job.guest()
    writer.must(MAKE, layout={"chunks": (4,)} if CONTROL else {"shards": (4,), "chunks": (1,)})
    reader.must('import zarr; array = zarr.open_array(store.zarr("depth"), mode="r")')
    reader.start(READ)
    writer.start(WRITE)
    first, second = reader.answer(300)
    return first != second and f"one read of the shard gave parts of writes {first} and {second}"


run(scenario)
