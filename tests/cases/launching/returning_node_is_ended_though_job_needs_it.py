"""In a job of three nodes, a lost one that returns is ended though its spare has died, so nothing serves again."""

# Needs: slurm.
# The spare loses power while its program loads. Two nodes can neither serve nor save, and the third
# is back with all its copies. The control has no spare, so that node just returns.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
time.sleep(5)  # It loads its libraries and its input.
with holdfast.open(retry_for=300) as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while True: time.sleep(1)
"""
output = play(
    f"""sbatch --nodes={3 if CONTROL else 4} job.sbatch --spares {int(not CONTROL)} --requeue --lost-after 5 "$PYTHON" rank.py
    await test -e ready; sleep 3; export HOLDFAST_DIR=holdfast-1
    ip link set n2 down; await grep -q 'node n2 is lost' holdfast-1/launch.out
    power_off n3; ip link set n2 up; sleep 25
    holdfast status && echo SERVES; timeout 10 holdfast snapshot || true; scancel 1""",
    {"rank.py": RANK},
    ["SlurmdTimeout=300", "KillWait=1"],
    timeout=100,
)
print("\n".join(line[:200] for line in output.splitlines()))
if "node n2 is lost" not in output or "ExitCode" not in output:
    give_up("the node was not lost, or the job did not end")
verdict("SERVES" not in output and "25 s after the node returned, the store does not serve")
