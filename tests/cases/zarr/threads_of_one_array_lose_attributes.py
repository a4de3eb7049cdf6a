"""Threads set an attribute each on one Zarr array. A call returns, but its attribute is not in the store.

Promise: A12, and docs/zarr.md ("If writers do overlap, no data is silently overwritten").

Cause: `Update._check_attributes` accepts stored attributes that equal `_new_attributes()`, which is the
object's live dict, and by then has the other thread's key too. The value that it then puts was encoded before.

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

array = zarr.create_array(store.zarr(path), shape=(1,), dtype="i4")
with ThreadPoolExecutor(threads) as pool:
    confirmed = {*pool.map(set_one, "abcd")} - {None}
sorted(confirmed), sorted(zarr.open_array(store.zarr(path)).attrs)
"""


def scenario(job):
    job.ranks(3)
    guest = job.guest()
    for race in range(300):
        confirmed, stored = guest(RACE, path=f"out{race}", threads=1 if CONTROL else 4)
        if {*confirmed} - {*stored}:
            return f"in race {race} {confirmed} were confirmed, but the store has {stored}"
    return None


run(scenario)
