"""In a job that was opened from an MPI communicator, with no directory, a rank's Zarr store fails at
its first call. The message names the working directory, as if that were the job's.

Promise: docs/zarr.md and docs/startup.md; docs/launchers.md (such a job "needs HOLDFAST_DIR only
for guests and restarts").
With --control the job also has a directory.
Needs: Open MPI, mpi4py, NumPy, Zarr 3.1.
"""

# Needs: zarr.

import importlib.util
import shutil
import subprocess
import sys
from pathlib import Path

from place import BUILD, CONTROL, Place, environment, give_up

LAUNCHER = "mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca btl self,vader"
PROGRAM = f"""
import sys
sys.path[:0] = {[BUILD + "/python"]}
from mpi4py import MPI
import holdfast, zarr

with holdfast.open(comm=MPI.COMM_WORLD) as store:
    store.put("plain", b"value")
    if store.rank == 0:
        try:
            zarr.create_array(store.zarr("out"), shape=(4,), dtype="i4")[:] = 7
            got = zarr.open_array(store.zarr("out"), mode="r")[:].tolist()
        except holdfast.Error as error:
            got = f"{{type(error).__name__}}: {{error}}"
        with open("answer", "w") as file:
            file.write(str(got))
"""


def scenario(place):
    settings = {"address": "127.0.0.1", "log": "off", **({"dir": place.dir} if CONTROL else {})}
    subprocess.run(
        [*LAUNCHER.split(), "-n", "3", sys.executable, "-B", "-c", PROGRAM],
        env={**environment(**settings), "OPENBLAS_NUM_THREADS": "1"},
        cwd=place.root,
        stdin=subprocess.DEVNULL,
        timeout=150,
        check=True,
    )
    print("writing and reading an array gave:", got := Path(place.root, "answer").read_text())
    return got != "[7, 7, 7, 7]" and "the rank's plain calls work, and its Zarr store does not"


if not all(map(importlib.util.find_spec, ["mpi4py", "numpy", "zarr"])):
    give_up("it needs mpi4py, NumPy and Zarr")
if not shutil.which(LAUNCHER.split()[0]):
    give_up("it needs Open MPI")
Place.play(scenario)
