"""After a killed job, a program that opens from MPI with HOLDFAST_PORTS can never start in that
directory.
"""

import os
import subprocess
import sys
import tempfile
import time

CONTROL = "--control" in sys.argv  # Without HOLDFAST_PORTS.
BUILD = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build"))
PROGRAM = """
import holdfast, os, sys
from mpi4py import MPI
try: store = holdfast.open(comm=MPI.COMM_WORLD)
except holdfast.Error as error:
    if MPI.COMM_WORLD.rank == 0: print("open failed:", error, flush=True)
    sys.exit(0)
store.put(f"k{store.rank}", b"v")
if store.rank == 0: print("open", flush=True)
MPI.COMM_WORLD.Barrier()
if sys.argv[1] == "die": os.kill(os.getpid(), 9)
store.close()
"""
first = 21000 + os.getpid() % 500 * 10
with tempfile.TemporaryDirectory() as root:
    env = {k: v for k, v in os.environ.items() if not k.startswith("HOLDFAST_")}
    env.update(
        PYTHONPATH=BUILD + "/python",
        HOLDFAST_DIR=root,
        HOLDFAST_TIMEOUT="10",
        HOLDFAST_ADDRESS="127.0.0.1",
    )
    if not CONTROL:
        env["HOLDFAST_PORTS"] = f"{first}-{first + 4}"

    def job(how):
        return subprocess.run(
            [
                "mpirun.openmpi",
                "--allow-run-as-root",
                "--oversubscribe",
                "--bind-to",
                "none",
                "-n",
                "5",
                sys.executable,
                "-B",
                "-c",
                PROGRAM,
                how,
            ],
            env=env,
            text=True,
            timeout=60,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        ).stdout.strip()

    if not job("die").startswith("open\n") and not os.path.exists(root + "/holdfast.job"):
        sys.exit(2)
    time.sleep(2)
    second = job("close")
print("second run:", second)
if "may still be running" in second:
    print("FAULT: a dead job keeps a new one from starting")
    sys.exit(1)
if second != "open":
    sys.exit(2)
print("no fault")
