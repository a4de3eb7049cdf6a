"""A program's own Zarr store hands its calls to Holdfast's. After a reset, a write of all of a chunk by
a list of indices raises `Lost`, if the array has no shards.

With --control the array uses Holdfast's store itself.
"""

# Needs: zarr.

from job import CONTROL, run
from own_zarr_store import OWN_STORE
from zarr_losses import lose_a_chunk, reader

MAKE = f"""
where = {"" if CONTROL else "Own"}(store.zarr("depth"))
array = zarr.create_array(where, shape=(2, 2), chunks=(2, 2), dtype="i4")
metadata = {{key: store.get(key).value for key in store.scan("")}}
"""


def scenario(job):
    ranks = job.ranks(8, copies=3)
    guest = reader(job)
    guest.must(OWN_STORE + MAKE)
    lose_a_chunk(job, ranks, "other")
    guest.must("store.put_many(metadata); None")
    assert guest("int(array[0, 0])") == "Lost"
    got = guest("array.oindex[[0, 1], :] = 2; int(array[0, 0])")
    return got != 2 and f"a write of the whole array gave {got}"


run(scenario)
