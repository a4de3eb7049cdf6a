"""After a reset, an absent shard can never be written if its array's edge cuts its inner chunks.

With --control the array's shape is a multiple of the inner chunks'.
"""

# Needs: zarr.
# Expected to fail: bug 2948.

from job import CONTROL, run
from zarr_losses import lose_a_chunk, reader

MAKE = """
array = zarr.create_array(store.zarr("depth"), shape=shape, shards=(4, 4), chunks=(2, 2), dtype="i4")
array[:] = 1
"""


def scenario(job):
    ranks = job.ranks(8, copies=3)
    guest = reader(job)
    guest.must(MAKE, shape=(192, 6 if CONTROL else 7))
    lose_a_chunk(job, ranks, "depth")
    assert guest("array[:].tolist()") == "Lost"
    wrote = [guest("array[:] = 2") for _ in range(3)]
    read = guest("bool((array[:] == 2).all())")
    return read is not True and f"writes of the whole array gave {wrote}, and a read {read}"


run(scenario)
