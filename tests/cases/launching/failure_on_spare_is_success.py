"""A rank that fails on its spare before `open` is left out of the exit code: the job shows
COMPLETED.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = f"""
import os, pathlib, sys, time, holdfast
def fail(): pathlib.Path("failed").touch(); sys.exit(5)
is_moved = os.environ["HOLDFAST_RESTARTS"] != "0"
if is_moved and not {CONTROL}: fail()
with holdfast.open() as store:
    if is_moved: fail()
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("go"): time.sleep(0.1)
"""
output = play(
    """sbatch --nodes=7 job.sbatch --spares 1 "$PYTHON" rank.py; await test -e ready
    holdfast drain --dir holdfast-1 n2; await test -e failed; sleep 5; touch go""",
    {"rank.py": RANK},
)
print(
    "\n".join(
        line for line in output.splitlines() if line.startswith("Exit") or "restarting" in line
    )
)
if "restarting rank 2" not in output or "ExitCode" not in output:
    give_up(output)
verdict("ExitCode=0:0" in output and "rank 2's last process exited with 5, and the job with 0")
