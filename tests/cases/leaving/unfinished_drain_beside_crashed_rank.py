"""A drain that outlasts its command never moves a node's ranks, if one of them had crashed."""

# Needs: slurm.
# Two ranks a node. Rank 7 is killed; the operator then drains its node, and the command times out.
# In the control no rank has crashed.

from slurm import CONTROL, give_up, play, verdict

RANK = f"""
import os, pathlib, subprocess, time, holdfast
first = os.environ["HOLDFAST_RESTARTS"] == "0"
with holdfast.open(retry_for=20) as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    if first and store.rank == 7 and not {CONTROL}: time.sleep(1), os.kill(os.getpid(), 9)
    while first and not os.path.exists("go"): store.add("steps"); time.sleep(0.1)
    print("FINISHED", store.rank, flush=True)
"""
output = play(
    """sbatch --nodes=7 --ntasks-per-node=2 job.sbatch --spares 1 "$PYTHON" rank.py
    await test -e ready; sleep 5; holdfast drain --dir holdfast-1 --timeout 0.001 n3 || true
    sleep 10; touch go""",
    {"rank.py": RANK},
    timeout=90,
)
print("\n".join(line for line in output.splitlines() if not line.startswith(" ")))
if "ExitCode" not in output or "holdfast: after 0 s" not in output:
    give_up("the job did not end, or the drain did not time out")
verdict(
    "FINISHED 6" not in output and "the drained rank 6 was never restarted, beside an idle spare"
)
