"""A lost shard holds only the last row of its array. A write of that row by its index is one of all
of the shard, and must work. A write of less must raise `Lost`.

With --control the row is written as a slice.
"""

# Needs: zarr.

from job import CONTROL, run
from zarr_losses import lose_a_chunk, reader

MAKE = """
layouts = [{"shards": (4, 4), "chunks": (1, 2)}, {"shards": (4, 4), "chunks": (2, 2)}, {"chunks": (4, 4)}]
arrays = [
    zarr.create_array(store.zarr(f"depth{n}"), shape=(5, 3), dtype="i4", **layout)
    for n, layout in enumerate(layouts)
]
metadata = {key: store.get(key).value for key in store.scan("")}
"""


def scenario(job):
    ranks = job.ranks(8, copies=3)
    guest = reader(job)
    guest.must(MAKE)
    lose_a_chunk(job, ranks, "other")
    guest.must("store.put_many(metadata); None")
    for n in range(3):
        guest.must(f"a = arrays[{n}]")
        parts = [guest(f"a[{part}] = 1") for part in ("4, :2", "4, ::2", "4, 0", "3", ":, 1")]
        if set(parts) != {"Lost"}:
            return f"writes of parts of array {n} gave {parts}"
        row = guest(f"a[{'4:' if CONTROL else '4'}] = 2; a[4].tolist()")
        if row != [2, 2, 2]:
            return f"a write of the last row of array {n} gave {row}"
    return None


run(scenario)
