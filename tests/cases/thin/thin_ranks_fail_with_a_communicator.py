"""With a communicator, thin ranks do not open, hang after a failed start, or are misplaced."""

import subprocess
import sys

from job import BUILD
from thin_job import expect, play

PROGRAM = """
import os, holdfast
from mpi4py import MPI
world = MPI.COMM_WORLD

def attempt(node, storers=2, **options):
    os.environ["HOLDFAST_STORERS"] = str(storers)
    try:
        with holdfast.open(comm=world, node=f"n{node}", timeout=30, **options) as store:
            store.put(f"{store.rank}", b"x")
            met = store.barrier("all", 20)
            found = sum(store.get(f"{rank}") is not None for rank in met)
            return store.rank == world.rank and found == store.size == 11
    except holdfast.Error as error:
        return str(error)

def check(wanted, got):
    assert got is wanted if wanted is True else wanted in str(got), (world.rank, wanted, got)

block = world.rank // 4
check(True, attempt(block))
check("consecutive ranks", attempt(world.rank % 3))
check("another HOLDFAST_STORERS", attempt(block, storers=2 + (world.rank == 7)))
check("HOLDFAST_COPIES", attempt(block, copies=3 + (world.rank == 4)))
check(True, attempt(block, dir=os.environ["MEETING"]))
print("passed", flush=True)
"""


def scenario(job):
    mpirun = (
        "mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca btl self,vader"
    )
    env = dict(job.quiet_env(), PYTHONPATH=BUILD + "/python")
    env["MEETING"] = env.pop("HOLDFAST_DIR")
    done = subprocess.run(
        ["timeout", "60", *mpirun.split(), "-n", "11", sys.executable, "-B", "-c", PROGRAM],
        env=env,
        capture_output=True,
        text=True,
    )
    print(done.stderr)
    expect("ranks that passed", done.stdout.count("passed"), 11)


play(scenario)
