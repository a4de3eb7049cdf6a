"""A lost shard must raise `Lost` in every read, and in a write that keeps part of it. A write of all
of it must work, whatever its layout.

With --control no range loses all its holders.
"""

# Needs: zarr.

from job import CONTROL, run
from zarr_losses import lose_a_chunk, reader

SET_UP = """
from zarr.codecs import BytesCodec, ShardingCodec

def sharded(name, **how):
    codec = ShardingCodec(chunk_shape=(2, 2), **how)
    return zarr.create_array(store.zarr(name), shape=(4, 6), chunks=(4, 6), dtype="u1",
                             serializer=codec, compressors=None)

def is_lost(code, array):
    try:
        exec(code, {"a": array})
    except holdfast.Lost:
        return True
    return False

layouts = {
    "plain": {},
    "first": {"index_location": "start", "index_codecs": [BytesCodec()]},
    "nested": {"codecs": [ShardingCodec(chunk_shape=(1, 1))]},
}
arrays = {name: sharded(name, **how) for name, how in layouts.items()}
metadata = {key: store.get(key).value for key in store.scan("")}
"""
NEED_OLD_CHUNKS = ["a[:]", "a[0, 0]", "a[:2] = 5", "a[:, :5] = 5", "a[:2] = 0"]


def scenario(job):
    ranks = job.ranks(8, copies=3)
    guest = reader(job)
    guest.must(SET_UP)
    lose_a_chunk(job, ranks, "other", holders=2 if CONTROL else 3)
    guest.must("store.put_many(metadata); None")
    for name in guest("list(layouts)"):
        guest.must(f"a = arrays[{name!r}]")
        got = guest(f"[is_lost(code, a) for code in {NEED_OLD_CHUNKS}]")
        if got != [not CONTROL] * len(NEED_OLD_CHUNKS):
            return f"for the layout {name}, whether {NEED_OLD_CHUNKS} raise Lost is {got}"
        got = guest("a[:] = numpy.arange(24).reshape(4, 6); a[:].ravel().tolist()")
        if got != list(range(24)):
            return f"for the layout {name}, writing the whole shard gave {got}"


run(scenario)
