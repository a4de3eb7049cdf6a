"""A returned node shuts its spare's rank out for good if some range has no room for a missing copy.

The store is full, and one rank has left it. Another node is lost, and returns before its spare opens.

Promise: docs/slurm.md: a returned node's "old ranks are killed, once their copies and fragments are
not needed". In the control the store is a fifth full.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = f"""
import os, pathlib, time, holdfast
restarts = os.environ["HOLDFAST_RESTARTS"]
while restarts != "0" and not os.path.exists("back"): time.sleep(0.1)  # It loads its input.
with holdfast.open(retry_for=60, timeout=300 if restarts == "0" else 25) as store:
    pathlib.Path(f"opened-{{store.rank}}-{{restarts}}").touch()
    if store.rank == 4:
        for n in range({80 if CONTROL else 520}):
            try: store.put(f"state/{{n}}", bytes(50_000))
            except holdfast.Full: pass
        pathlib.Path("ready").touch()
        store.leave()
    while store.rank != 4 and not os.path.exists("finish"): time.sleep(0.1)
    print("FINISHED", store.rank, "in run", restarts, flush=True)
"""

output = play(
    """HOLDFAST_MEMORY=16MiB sbatch --nodes=8 job.sbatch --spares 1 --lost-after 5 $PYTHON rank.py
    await test -e ready; sleep 3; export HOLDFAST_DIR=holdfast-1
    ip link set n2 down; await grep -q 'restarting rank 2' holdfast-1/launch.out
    ip link set n2 up; sleep 3; touch back
    await eval 'test -e opened-2-1 || grep -q Traceback holdfast-1/rank-2.out'
    holdfast status || true; touch finish""",
    {"rank.py": RANK},
    ["SlurmdTimeout=300", "TopologyPlugin=topology/none"],
)
print("\n".join(line[:200] for line in output.splitlines() if not line.startswith("  ")))
if "ExitCode" not in output:
    give_up("the job did not end")
verdict("cannot be replaced while data needs it" in output and "the spare's rank was shut out")
