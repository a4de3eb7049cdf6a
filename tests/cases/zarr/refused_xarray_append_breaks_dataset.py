"""Two programs append to one dataset at once, and one gets Conflict, as the manual says. But it has already
enlarged some variables, so their lengths differ, and `open_zarr` fails for everybody until they are mended
by hand.

Promise: A10 and A12, and docs/zarr.md ("open the array or group again, and retry the change").

Cause: xarray resizes and writes one variable after another, and each is judged alone. It is the other
outcome of the race in `racing_xarray_appends_cross_rows`.

In the control the programs take turns.
"""

# Needs: zarr.

import random

from job import CONTROL, run

PREPARE = """
import warnings, xarray
warnings.simplefilter("ignore")
row = xarray.Dataset({name: ("t", [1.0]) for name in "abcd"})

def opens(path):
    try:
        return bool(xarray.open_zarr(store.zarr(path), consolidated=False))
    except ValueError as error:
        return str(error)[:100]
"""
APPEND = """
time.sleep(delay)
try:
    ended = row.to_zarr(store.zarr(path), append_dim="t", consolidated=False) and None
except ValueError:  # It opened the dataset amid the other's append.
    ended = "ValueError"
ended
"""


def scenario(job):
    job.ranks(3)
    guests = job.guest(), job.guest()
    for guest in guests:
        guest.must(PREPARE)
    for race in range(20 if CONTROL else 100):
        guests[0].must("_ = row.to_zarr(store.zarr(path), consolidated=False)", path=f"out{race}")
        ends = []
        for guest in guests:
            guest.start(APPEND, path=f"out{race}", delay=random.uniform(0, 0.02))
            ends += [guest.answer()] if CONTROL else []
        ends = ends or [guest.answer() for guest in guests]
        if (found := guests[0]("opens(path)")) is not True:
            return f"in race {race} the appends ended {ends}, and open_zarr says: {found}"
    return None


run(scenario)
