"""If a rank has ended early and its node is then lost, a store whose ranks all die never resumes."""

# Needs: slurm.
# A spare is there all along.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
first = os.environ["HOLDFAST_RESTARTS"] == "0"
store = holdfast.open(retry_for=20, timeout=5)
rank = store.rank
if first and rank == 5:
    store.leave(); pathlib.Path("left").touch(); raise SystemExit
while first and not os.path.exists("die"): time.sleep(0.02)
if first: os.kill(os.getpid(), 9)
store.close()
print("RESUMED", rank, flush=True)
"""
output = play(
    f"""HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=7 job.sbatch --spares 1 --respawn "$PYTHON" rank.py; await test -e left; sleep 3
    holdfast snapshot --dir holdfast-1
    {"" if CONTROL else "power_off n5; scontrol update nodename=n5 state=down reason=off;"} sleep 9; touch die""",
    {"rank.py": RANK},
    timeout=120,
)
print(output)
if "saved /" not in output:
    give_up("there was no snapshot")
verdict(output.count("RESUMED") < 5 and "the job did not resume, and never used its spare")
