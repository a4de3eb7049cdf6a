"""With mpi4py, a rank that has called sys.exit(1) outside `with` is not listed by down_ranks."""

# Expected to fail: bug 241.

import subprocess
import sys

from place import BUILD, CONTROL, environment

PROGRAM = f"""
import sys, time
from mpi4py import MPI
import holdfast
store = holdfast.open(comm=MPI.COMM_WORLD, log="off")
if store.rank == 2:
    if {CONTROL}:
        store.leave_after_error()
    sys.exit(1)
end = time.time() + 3
while not store.down_ranks() and time.time() < end:
    time.sleep(0.05)
if store.rank == 0:
    print(store.down_ranks(), flush=True)
store.close()
"""
launcher = "mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca btl self,vader"
out = subprocess.run(
    [*launcher.split(), "-n", "3", sys.executable, "-B", "-c", PROGRAM],
    env=dict(environment(address="127.0.0.1"), PYTHONPATH=BUILD + "/python"),
    stdin=subprocess.DEVNULL,
    capture_output=True,
    text=True,
    timeout=60,
).stdout
print("ranks that are down:", out)
sys.exit(0 if "[2]" in out else 1 if "[]" in out else 2)
