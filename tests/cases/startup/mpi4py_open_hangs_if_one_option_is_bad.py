"""With mpi4py, if Python refuses one rank's option, the others hang in open beyond their timeout.

With --control the library refuses it instead.
"""

import subprocess
import sys

from job import BUILD, CONTROL, run

PROGRAM = f"""
import holdfast
from mpi4py import MPI
world = MPI.COMM_WORLD
try:
    holdfast.open(comm=world, timeout=2, links={2**30 if CONTROL else 0} if world.rank == 1 else None)
except holdfast.Error as error:
    print("returned:", error, flush=True)
"""


def scenario(job):
    mpirun = (
        "mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca btl self,vader"
    )
    done = subprocess.run(
        ["timeout", "12", *mpirun.split(), "-n", "3", sys.executable, "-B", "-c", PROGRAM],
        env=dict(job.quiet_env(), PYTHONPATH=BUILD + "/python"),
        capture_output=True,
        text=True,
    )
    print(done.stdout)
    assert (returned := done.stdout.count("returned")), done
    return returned < 3 and f"with timeout=2, {3 - returned} ranks are still in open after 12 s"


run(scenario)
