"""An array is made between two resets, and loses a chunk in the second. In a later snapshot, Zarr
reads that chunk as the fill value.

With --control the array is read in the job.
"""

# Needs: zarr.

from job import CONTROL, run
from zarr_losses import lose_a_chunk, reader


def scenario(job):
    ranks = job.ranks(12, copies=3)
    guest = reader(job)
    lose_a_chunk(job, ranks, "first")
    job.until_safe(9)
    guest.must("make('second')[:] = 1")
    lose_a_chunk(job, ranks, "second")
    assert isinstance(guest("store.snapshot(path).wait()", path=job.root + "/saved"), int)
    got = guest(
        f"read(existing({'store' if CONTROL else 'holdfast.open_snapshot(path)'}, 'second'))"
    )
    assert 1 in got, got
    return 0 in got and f"{got.count(0)} chunks that were written read as the fill value"


run(scenario)
