"""Threads each change their own, existing attribute of one Zarr array. All return, but old values are stored.

Promise: A12, and docs/zarr.md ("If writers do overlap, no data is silently overwritten").

Cause: Zarr's `Attributes.__setitem__` copies all attributes in the caller's thread, before the update has its
turn. The later update then stores its stale copy of the other thread's attribute, and passes the check.

In the control the threads take turns.
"""

# Needs: zarr.

from job import CONTROL, run

RACE = """
import zarr
from concurrent.futures import ThreadPoolExecutor

def set_one(name):
    try:
        array.attrs[name] = 1
        return name
    except holdfast.Conflict:
        return None

array = zarr.create_array(store.zarr(path), shape=(1,), dtype="i4", attributes=dict.fromkeys("abcd", 0))
with ThreadPoolExecutor(threads) as pool:
    confirmed = {*pool.map(set_one, "abcd")} - {None}
sorted(confirmed), dict(zarr.open_array(store.zarr(path)).attrs)
"""


def scenario(job):
    job.ranks(3)
    guest = job.guest()
    for race in range(30):
        confirmed, stored = guest(RACE, path=f"out{race}", threads=1 if CONTROL else 4)
        if any(stored[name] != 1 for name in confirmed):
            return f"in race {race} {confirmed} were set to 1, but the store has {stored}"
    return None


run(scenario)
