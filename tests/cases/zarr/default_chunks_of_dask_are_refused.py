"""A dataset with Dask's default chunks, of 128 MiB, cannot be written.

Such a chunk must also behave as a small one does. With --control the chunks have 16 MiB.
"""
# Needs: zarr.

from job import CONTROL, run

WRITE = """
import dask.array, warnings, xarray, zarr
warnings.simplefilter("ignore")
values = numpy.random.default_rng(1).random(17_000_000)
h = dask.array.from_array(values, chunks=chunks, name=False)
written = xarray.Dataset({"h": ("x", h)}).to_zarr(store.zarr("out"))
"""
CHECKS = {
    "it is read back": '(xarray.open_zarr(store.zarr("out")).h.values == values).all()',
    "part of a shard is read": """
shard = zarr.create_array(store.zarr("shard"), shape=(9_000_000,), shards=(9_000_000,),
                          chunks=(4_500_000,), dtype="f8", compressors=None)
shard[:] = values[:9_000_000]
shard[7] == values[7] and shard[-1] == values[8_999_999]""",
    "a late write of it is refused": """
from holdfast.chunk_values import write_chunk
seen = store.stat("shard/c/0").version
shard[7] = -1
try:
    write_chunk(store, "shard/c/0", values[:9_000_000], seen)
except holdfast.Conflict as conflict:
    seen = conflict.version
seen == store.stat("shard/c/0").version and shard[7] == -1""",
    "it is written again": "shard[:] = values[1:9_000_001]\nshard[7] == values[8]",
    "only the first of two makes it": """
from zarr.core.buffer import cpu
for first in 2, 3:
    data = cpu.Buffer.from_array_like(values[first : first + 9_000_000].view("B"))
    zarr.core.sync.sync(store.zarr("once").set_if_not_exists("c", data))
store.get_array("once/c", slice(8)).tobytes() == values[2].tobytes()""",
    "a reader that is always overtaken gives up": """
from holdfast.chunk_values import read_chunk
class Overtaken:
    get_range, get_array, versions = store.get_range, store.get_array, iter(range(1000))
    def stat(self, key): return store.stat(key)._replace(version=next(self.versions))
try:
    has_given_up = read_chunk(Overtaken(), "once/c", 0, 1) and False
except holdfast.Unavailable:
    has_given_up = True
has_given_up""",
    "a small value replaces it": "shard[:] = 0\nshard[7] = 1\nshard[7] == 1 and shard[-1] == 0",
}


def scenario(job):
    ranks = job.ranks(5, memory="1GiB")
    guest = job.guest()
    guest.patience = 120
    if (refusal := guest(WRITE, chunks="16MiB" if CONTROL else "auto")) is not None:
        return f"to_zarr gave {refusal}"
    ranks[job.holders("out/h/c/0")[0]].kill()
    for name, check in CHECKS.items():
        if (got := guest(check)) != True:  # noqa: E712
            return f"it is not true that {name}: {got}"
    return None


run(scenario)
