"""A lost chunk holds only the last row of an array of Zarr's format 2. A write of that row by its
index is one of all of the chunk, but raises `Lost`.

With --control the array has format 3.
"""

# Needs: zarr.

from job import CONTROL, run
from zarr_losses import lose_a_chunk, reader

MAKE = """
array = zarr.create_array(store.zarr("depth"), shape=(5, 3), chunks=(4, 4), dtype="i4", zarr_format=form)
metadata = {key: store.get(key).value for key in store.scan("")}
"""


def scenario(job):
    ranks = job.ranks(8, copies=3)
    guest = reader(job)
    guest.must(MAKE, form=3 if CONTROL else 2)
    lose_a_chunk(job, ranks, "other")
    guest.must("store.put_many(metadata); None")
    assert guest("int(array[4, 0])") == "Lost"
    row = guest("array[4] = 2; array[4].tolist()")
    return row != [2, 2, 2] and f"a write of the last row gave {row}"


run(scenario)
