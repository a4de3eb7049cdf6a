"""With MPI and no directory, a scratch store saves in the job's series, and the next run starts
from it.

The program opens the job's store from MPI_COMM_WORLD, and a second one from a part of it. The manual
has the second be private, or fail to open. With --control each store is given a directory.
"""

# Needs: root.

import subprocess
import sys

from job import BUILD, CONTROL, run

PROGRAM = """
import sys, holdfast
from mpi4py import MPI
world, (stage, root) = MPI.COMM_WORLD, sys.argv[1:]
job = holdfast.open(root and root + "/job", comm=world)
if stage == "first":
    try:
        scratch = holdfast.open(
            root and f"{root}/half{world.rank // 3}", comm=world.Split(world.rank // 3)
        )
        scratch.put("scratch", b"")
    except holdfast.InvalidArgument:
        scratch = None
    world.Barrier()
    job.put(f"result/{job.rank}", b"a day of work")
    job.close()
    if scratch is not None:
        scratch.close()
else:
    if job.rank == 0:
        print(*sorted(job.scan()))
    job.close()
"""


def scenario(job):
    series = job.root + "/saved"
    env = job.quiet_env(dir="", snapshot_dir=series, restore=series)
    mpirun = [
        "mpirun.openmpi",
        "--allow-run-as-root",
        "--oversubscribe",
        "--bind-to",
        "none",
        "-n",
        "6",
    ]
    for stage in "first", "next":
        keys = subprocess.run(
            [*mpirun, sys.executable, "-B", "-c", PROGRAM, stage, job.root if CONTROL else ""],
            env={**env, "PYTHONPATH": BUILD + "/python"},
            stdout=subprocess.PIPE,
            text=True,
            check=True,
            timeout=60,
        ).stdout.split()
    return (
        keys != [f"result/{rank}" for rank in range(6)]
        and f"every close succeeded, and the next run starts with the keys {keys}"
    )


run(scenario)
