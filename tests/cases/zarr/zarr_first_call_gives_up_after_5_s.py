"""A Zarr store's first call in a process gives up after 5 s of an outage, though it has 60 s.

A worker gets the store pickled, as from Dask. The job's ranks are paused for 10 s, and meanwhile the
worker reads. Zarr repeats no call, so the whole computation fails.

Promise: docs/zarr.md, and docs/zarr.md ("Calls wait out failovers for the handle's retry_for, or
else for 60 s").
With --control the worker has made one call before the pause.
Needs: NumPy, Zarr 3.1.
"""

# Needs: zarr.

import importlib.util
import time

from job import CONTROL, run
from place import give_up

OUTAGE = 10
READ = """
try:
    got = zarr.open_array(out, mode="r")[:].tolist()
except holdfast.Error as error:
    got = f"{type(error).__name__}: {error}"
got
"""


def scenario(job):
    ranks = job.ranks(5, retry_for=60)
    ranks[0].must("import pickle, zarr; out = store.zarr('out')")
    ranks[0].must("zarr.create_array(out, shape=(4,), dtype='i4')[:] = 7")
    worker = job.process()
    sent = ranks[0]("pickle.dumps(out)")
    assert worker("import pickle, zarr; out = pickle.loads(sent)", sent=sent) is None
    if CONTROL:
        assert worker(READ) == [7] * 4

    for rank in ranks:
        rank.pause()
    began = time.monotonic()
    worker.start(READ)
    is_early = worker.done(OUTAGE)
    seconds = time.monotonic() - began
    for rank in ranks:
        rank.resume()
    got = worker.answer(70)
    print(f"{'after' if is_early else 'still waiting after'} {seconds:.1f} s, the read gave: {got}")
    assert got != "process ended"
    return got != [7] * 4 and f"with retry_for=60, a read did not outlast {OUTAGE} s of outage"


if not all(map(importlib.util.find_spec, ["numpy", "zarr"])):
    give_up("it needs NumPy and Zarr")
run(scenario)
