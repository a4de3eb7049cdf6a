"""A Zarr store goes on writing, with OK, after the guest or confined handle that made it is closed.

Promise: holdfast.h ("Calls after close ... end Closed") and holdfast.h; the handle's plain puts end
Closed.
With --control the handle has `retry_for`, so the Zarr store calls through it.
Needs: NumPy, Zarr 3.1.
"""

# Needs: zarr.

import importlib.util

from job import CONTROL, run
from place import give_up

HANDLES = {"guest": "store", "confined": "store.confined('')"}


def scenario(job):
    rank = job.ranks(3)[0]
    rank.must("import zarr")
    wrong = []
    for name, handle in HANDLES.items():
        guest = job.guest(retry_for=60 if CONTROL else None)
        guest.must(f"import zarr; handle = {handle}")
        guest.must(f"out = zarr.create_array(handle.zarr({name!r}), shape=(4,), dtype='i4')")
        guest.must("out[:] = 1; handle.close()")
        assert (plain := guest("handle.put('plain', b'late')")) == "Closed", plain
        late = guest("out[:] = 2")
        stored = rank(f"zarr.open_array(store.zarr({name!r}), mode='r')[:].tolist()")
        print(f"{name}, closed: put Closed, Zarr write {late or 'OK'}; the array holds {stored}")
        assert isinstance(stored, list), stored
        if stored != [1] * 4:
            wrong.append(name)
    return wrong and f"a write took effect through a closed handle: {', '.join(wrong)}"


if not all(map(importlib.util.find_spec, ["numpy", "zarr"])):
    give_up("it needs NumPy and Zarr")
run(scenario)
