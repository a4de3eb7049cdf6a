"""With mpi4py, a rank that ends its program with the store open never closes it, and the whole
job hangs.
"""

import os
import shutil
import signal
import subprocess
import sys

BUILD = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build"))
PROGRAM = """
import sys
from mpi4py import MPI
import holdfast
store = holdfast.open(comm=MPI.COMM_WORLD, log="off")
store.put(f"result/{store.rank}", b"x")
print("written", flush=True)
status = int(sys.argv[1])
if store.rank == 4:
    if "--control" in sys.argv: store.leave_after_error() if status else store.close()
    sys.exit(status)
store.close()
"""
launcher = shutil.which("mpirun.openmpi") or shutil.which("mpirun") or sys.exit(2)
env = {k: v for k, v in os.environ.items() if not k.startswith("HOLDFAST_")}
env.update(PYTHONPATH=BUILD + "/python", HOLDFAST_ADDRESS="127.0.0.1")
hung = []
for status in "0", "1":
    job = subprocess.Popen(
        [
            launcher,
            "--allow-run-as-root",
            "--oversubscribe",
            "--bind-to",
            "none",
            "--mca",
            "btl",
            "self,vader",
            "-n",
            "5",
            sys.executable,
            "-B",
            "-c",
            PROGRAM,
            status,
            *sys.argv[1:],
        ],
        env=env,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        out = job.communicate(timeout=40)[0]
    except subprocess.TimeoutExpired:
        hung.append(f"sys.exit({status})")
        job.send_signal(signal.SIGTERM)
        out = job.communicate()[0]
    if out.count("written") != 5:
        sys.exit(2)
print(
    f"FAULT: the job still hung 40 s after one rank's {' and after its '.join(hung)}"
    if hung
    else "no fault"
)
sys.exit(1 if hung else 0)
