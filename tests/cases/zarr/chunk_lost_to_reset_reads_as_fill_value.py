"""After `recover --reset-lost`, Zarr reads a chunk that is gone as the fill value.

So does a reader of a later snapshot. Chunks that are absent by design must still read as that value:
those of a new array, and those written since. With --control no range loses all its holders.
"""

# Needs: zarr.

from job import CONTROL, run
from zarr_losses import CHUNKS, lose_a_chunk, reader


def scenario(job):
    ranks = job.ranks(8, copies=3)
    guest = reader(job)
    guest.must("old = make('old'); old[:] = 1")
    assert guest("read(make('sparse'))") == [0] * CHUNKS
    survivor = lose_a_chunk(job, ranks, "old", holders=2 if CONTROL else 3)

    guest.must(
        "new = make('new'); store.snapshot(path).wait(); None".replace(
            "path", repr(job.root + "/saved")
        )
    )
    guest.must(f"saved = holdfast.open_snapshot({job.root + '/saved'!r})")
    for who, store in (guest, "store"), (reader(job, survivor), "store"), (guest, "saved"):
        got = who(f"read(existing({store}, 'old'))")
        assert 1 in got, got
        if 0 in got:
            return f"{got.count(0)} chunks that were written read as the fill value"
        assert ("Lost" in got) != CONTROL, got
        assert who(f"read(existing({store}, 'new'))") == [0] * CHUNKS
    assert guest("old[:] = 0; read(old), old.nchunks_initialized") == ([0] * CHUNKS, 0)


run(scenario)
