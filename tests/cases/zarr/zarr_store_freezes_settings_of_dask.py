"""`store.zarr` imports Dask, which reads its settings then. Those that the program sets before its own import are ignored.

With --broken-file the program never uses Dask, and `store.zarr` raises for a malformed file of Dask's.
With --control the variable is set first, and the file is sound.
"""

# Needs: zarr.

import sys
from pathlib import Path

from job import CONTROL, run

WRITE = """
import zarr
try:
    zarr.create_array(store.zarr("out"), shape=(2,), dtype="i4")[:] = 1
    error = None
except ValueError as raised:
    error = str(raised).splitlines()[0]
error
"""
SET = "os.environ['DASK_SCHEDULER'] = 'synchronous'"
COMPUTE = "import dask; dask.delayed(lambda: threading.current_thread().name)().compute()"


def scenario(job):
    job.ranks(3)
    guest = job.guest()
    if "--broken-file" in sys.argv:
        Path(job.root, "dask.yaml").write_text("a: []" if CONTROL else "a: [")
        guest.must("os.environ['DASK_CONFIG'] = path", path=job.root + "/dask.yaml")
        return guest(WRITE)
    for step in (SET, WRITE) if CONTROL else (WRITE, SET):
        assert guest(step) is None
    thread = guest(COMPUTE)
    return thread != "MainThread" and f"the synchronous scheduler's task ran on {thread}"


run(scenario)
