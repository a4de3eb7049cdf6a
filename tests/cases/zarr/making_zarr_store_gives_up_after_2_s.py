"""On a guest with no `retry_for`, `store.zarr(path)` ends Unavailable after 2 s of an outage, where
the Zarr store's calls have 60 s. So `xarray.open_zarr(store.zarr("out"))`, as the manual has it,
fails if the job's ranks are paused for 10 s.

Promise: docs/zarr.md, and docs/zarr.md ("Calls wait out failovers for the handle's retry_for, or
else for 60 s").
With --control the Zarr store is made before the pause. Either way the guest has used one before.
Needs: NumPy, Zarr 3.1.
"""

# Needs: zarr.

import importlib.util
import time

from job import CONTROL, run
from place import give_up

OUTAGE = 10
READ = "zarr.open_array({}, mode='r')[:].tolist()".format


def scenario(job):
    ranks = job.ranks(5)
    guest = job.guest(retry_for=None)
    guest.must("import zarr; out = store.zarr('out')")
    guest.must("zarr.create_array(out, shape=(4,), dtype='i4')[:] = 7")

    for rank in ranks:
        rank.pause()
    began = time.monotonic()
    guest.start(READ("out" if CONTROL else "store.zarr('out')"))
    is_early = guest.done(OUTAGE)
    seconds = time.monotonic() - began
    for rank in ranks:
        rank.resume()
    got = guest.answer(70)
    print(f"{'after' if is_early else 'still waiting after'} {seconds:.1f} s, the read gave: {got}")
    assert got != "process ended"
    return got != [7] * 4 and f"a read through Zarr did not outlast {OUTAGE} s of outage"


if not all(map(importlib.util.find_spec, ["numpy", "zarr"])):
    give_up("it needs NumPy and Zarr")
run(scenario)
