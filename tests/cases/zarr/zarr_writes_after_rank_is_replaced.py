"""A process that was paused and replaced wakes, and overwrites its successor's Zarr chunk with OK.

Its plain puts end Closed, as they should.

Promise: holdfast.h ("Calls ... in a replaced process end Closed"), and docs/recovery.md,
"Restarts".
With --control the ranks have `retry_for`, so the Zarr store calls through the rank.
Needs: NumPy, Zarr 3.1.
"""

# Needs: zarr.

import importlib.util

from job import CONTROL, run, together
from place import give_up, until

SIZE, REPLACED = 6, 5
OPEN = f"store = holdfast.open(retry_for={60 if CONTROL else None})"
READ = "zarr.open_array(store.zarr('out'), mode='r')[:].tolist()"


def process(job, rank, node):
    made = job.process(rank=rank, size=SIZE, node=node, domain=f"d{rank % 3}")
    made.start("import zarr")
    return made


def scenario(job):
    ranks = [process(job, rank, f"n{rank}") for rank in range(SIZE)]
    new = process(job, REPLACED, "spare")
    assert [each.answer() for each in (*ranks, new)] == [None] * (SIZE + 1)
    assert together(ranks, OPEN) == [None] * SIZE
    old = ranks[REPLACED]
    old.must("out = zarr.create_array(store.zarr('out'), shape=(4,), dtype='i4'); out[:] = 1")

    old.pause()
    new.must(OPEN)
    new.must("zarr.open_array(store.zarr('out'), mode='r+')[:] = 3")
    assert ranks[0](READ) == [3] * 4
    old.resume()

    until(lambda: old("store.put('plain', b'late')") == "Closed", "the old rank's puts end Closed")
    late = old("out[:] = 2")
    stored = ranks[0](READ)
    print(f"the old process: put Closed, Zarr write {late or 'OK'}; the array holds {stored}")
    assert isinstance(stored, list), stored
    return stored != [3] * 4 and "a replaced process overwrote what its successor had written"


if not all(map(importlib.util.find_spec, ["numpy", "zarr"])):
    give_up("it needs NumPy and Zarr")
run(scenario)
