"""A program that writes its results to Zarr in an `atexit` handler loses them if Dask is installed.

Its first `store.zarr` imports Dask, which Python no longer allows. With --control it writes before its end.
"""

# Needs: zarr.

import subprocess
import sys

from job import BUILD, CONTROL, run

PROGRAM = f"""
import sys
sys.path.insert(0, {BUILD + "/python"!r})
import atexit, holdfast, zarr
store = holdfast.attach(retry_for=60)
scratch = zarr.create_array({{}}, shape=(2,), dtype="i4")
scratch[:] = 1

def write_results():
    zarr.create_array(store.zarr("out"), data=numbers, compressors=None)
    print("WRITTEN")

numbers = scratch[:]
{"write_results()" if CONTROL else "atexit.register(write_results)"}
print("ENDS")
"""


def scenario(job):
    job.ranks(3)
    command = [sys.executable, "-B", "-c", PROGRAM]
    done = subprocess.run(command, env=job.env(), capture_output=True, text=True, timeout=120)
    assert "ENDS" in done.stdout, done.stderr
    return "WRITTEN" not in done.stdout and done.stderr.splitlines()[-1]


run(scenario)
