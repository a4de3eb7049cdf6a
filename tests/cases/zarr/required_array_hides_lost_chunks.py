"""A reset takes an array's metadata and some chunks. After `require_array`, those read as the fill value.

A restarted writer calls that, or `open_array` in mode "a", and Zarr makes the metadata again without
a word. The other chunks are still there. With --control the reset spares the metadata.
"""

# Needs: zarr.

from job import CONTROL, run
from losing import lose_and_reset
from zarr_losses import CHUNKS, lose_a_chunk, reader

START = f"""
group = zarr.open_group(store.zarr("out"))
depth = group.require_array("depth", shape=({CHUNKS},), chunks=(1,), dtype="i4")
"""


def scenario(job):
    ranks = job.ranks(8, copies=3)
    reader(job).must(START + "depth[:] = 1")
    if CONTROL:
        lose_a_chunk(job, ranks, "out/depth")
    else:
        lose_and_reset(job, ranks, job.holders("out/depth/zarr.json")[:3])
    got = reader(job)(START + "read(depth)")
    assert 1 in got and got.count(1) < CHUNKS, got
    return 0 in got and f"{got.count(0)} chunks that were written read as the fill value"


run(scenario)
