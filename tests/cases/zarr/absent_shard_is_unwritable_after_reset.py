"""After `recover --reset-lost`, an absent shard of an older array can never be written.

The error says to write all of it again, and doing so raises the same `Lost`. That holds also for
a shard that was never written, so a model cannot go on with its output. With --control the array
has plain chunks.
"""

# Needs: zarr.

from job import CONTROL, run
from zarr_losses import CHUNKS, lose_a_chunk, reader


def scenario(job):
    ranks = job.ranks(8, copies=3)
    guest = reader(job)
    cut = "chunks=(4,)" if CONTROL else "shards=(4,), chunks=(2,)"
    guest.must(f"out = zarr.create_array(store.zarr('out'), shape=(400,), dtype='i4', {cut})")
    guest.must(f"out[:{4 * CHUNKS}] = 1")
    lose_a_chunk(job, ranks, "out")
    got = guest("out[396:] = 2"), guest("out[:] = 3")
    return any(got) and f"a write of a new shard gave {got[0]}, and one of the whole array {got[1]}"


run(scenario)
