"""In a long chain of jobs with no fault, a Zarr array's unwritten chunks become `Lost`, for good.

Each run restores the last one's snapshot. An hourly cycle gets there in three weeks, and sooner with failovers.

Promise: docs/zarr.md: an absent chunk reads as the fill value, unless `recover --reset-lost` was run.
Control: the chain has 500 runs instead of 520.
"""

# Needs: zarr.

import os

from saving import CONTROL, main

CHAIN = f"""
import sys
sys.path.insert(0, {os.environ["CASES_ZARR_PATH"]!r})
import holdfast, zarr
with holdfast.open() as store:
    zarr.create_array(store.zarr("depth"), shape=(20,), chunks=(10,), dtype="i4")[:] = [3] * 10 + [0] * 10
for run in range({500 if CONTROL else 520}): holdfast.open().close()
with holdfast.open() as store:
    print("OPEN")
    assert zarr.open_array(store.zarr("depth"))[:].sum() == 30
"""


def scenario(place):
    chain = place.rank(0, 1, place.python(CHAIN), **place.saving(log="off"))
    code = chain.wait(400)
    assert "OPEN" in chain.output(), chain.output()
    return code and chain.output().splitlines()[-1]


main(scenario)
