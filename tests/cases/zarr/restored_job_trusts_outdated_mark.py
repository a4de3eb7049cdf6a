"""An array is made between two resets, and loses a chunk in the second. A job that restores it reads
that chunk as the fill value.

An array from after the last reset must still read as the fill value, there and in that job's own
snapshot. With --control the second fault loses nothing.
"""

# Needs: zarr.

from job import CONTROL, run
from zarr_losses import CHUNKS, lose_a_chunk, reader


def scenario(job):
    ranks = job.ranks(12, copies=3)
    guest = reader(job)
    lose_a_chunk(job, ranks, "first")
    job.until_safe(9)
    guest.must("make('second')[:] = 1")
    lose_a_chunk(job, ranks, "second", holders=1 if CONTROL else 3)
    guest.must("make('third'); store.snapshot(path).wait(); None", path=job.root + "/saved")
    later = reader(job, job.ranks(3, dir=job.root + "/later", restore=job.root + "/saved")[0])
    later.must(
        "store.snapshot(path).wait(); again = holdfast.open_snapshot(path)",
        path=job.root + "/again",
    )
    for store in "store", "again":
        got = later(f"read(existing({store}, 'second'))")
        assert 1 in got, got
        if 0 in got:
            return f"{got.count(0)} chunks that were written read as the fill value"
        assert later(f"read(existing({store}, 'third'))") == [0] * CHUNKS


run(scenario)
