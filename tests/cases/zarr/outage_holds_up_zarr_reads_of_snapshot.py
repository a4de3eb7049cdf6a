"""While four threads wait for a paused job through Zarr, their process cannot read a Zarr array of
a snapshot, which needs no job.

With --control only two threads wait.
"""

# Needs: zarr.

from job import CONTROL, run
from place import until

MAKE = """
import zarr
array = zarr.create_array(store.zarr("depth"), shape=(10,), chunks=(1,), dtype="i4")
array[:] = 1
store.snapshot(path).wait()
saved = zarr.open_array(holdfast.open_snapshot(path).zarr("depth"), mode="r")
"""
WAIT = """
for _ in range(readers):
    threading.Thread(target=lambda: array[:], daemon=True).start()
"""
CALLING_THREADS = """
import sys, traceback
stacks = map(traceback.extract_stack, sys._current_frames().values())
sum(any(frame.filename.endswith("holdfast/zarr.py") for frame in stack) for stack in stacks)
"""
SECONDS = 10


def scenario(job):
    ranks = job.ranks(3)
    guest = job.guest(retry_for=600)
    guest.must(MAKE, path=job.root + "/saved")
    for rank in ranks:
        rank.pause()
    guest.must(WAIT, readers=2 if CONTROL else 4)
    until(lambda: guest(CALLING_THREADS) >= (20 if CONTROL else 32), "the reads to begin")
    guest.start("int(saved[:].sum())")
    read = guest.answer(SECONDS)
    return read != 10 and f"within {SECONDS} s, the snapshot's array gave {read}"


run(scenario)
