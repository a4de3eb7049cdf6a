"""After a reset, an absent shard can never be written if its array ends within one of its chunks,
not even by a write of the whole array.

With --control the array ends between two of them.
"""

# Needs: zarr.

from job import CONTROL, run
from zarr_losses import lose_a_chunk, reader

MAKE = """
array = zarr.create_array(store.zarr("depth"), shape=shape, shards=(4, 4), chunks=(2, 2), dtype="i4")
"""


def scenario(job):
    ranks = job.ranks(8, copies=3)
    guest = reader(job)
    guest.must(MAKE, shape=(4, 6 if CONTROL else 5))
    lose_a_chunk(job, ranks, "depth")
    assert guest("array[:].tolist()") == "Lost"
    wrote = [guest("array[:] = 2") for _ in range(3)]
    read = guest("bool((array[:] == 2).all())")
    return read is not True and f"writes of the whole array gave {wrote}, and a read {read}"


run(scenario)
