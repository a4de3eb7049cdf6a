"""If ranks have ended early on two nodes, and the loss of one of those ends all others, the job never resumes."""

# Needs: slurm.
# Two ranks a node, and a spare. Ranks 3 and 7 leave early. Then the node of rank 7 is lost, and all
# ranks die with it. In the control only rank 7 leaves early.

from slurm import CONTROL, give_up, play, verdict

RANK = f"""
import os, pathlib, time, holdfast
first = not os.path.exists("die")
store = holdfast.open(retry_for=20, timeout=60 if first else 8)
rank = store.rank
if first and rank in {[7] if CONTROL else [3, 7]}:
    store.leave(); pathlib.Path(f"left{{rank}}").touch(); raise SystemExit
while first and not os.path.exists("die"): time.sleep(0.02)
if first: os.kill(os.getpid(), 9)
store.close()
print("RESUMED", rank, flush=True)
"""
output = play(
    """HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=7 --ntasks-per-node=2 job.sbatch --spares 1 --respawn "$PYTHON" rank.py
    await test -e left7; sleep 4; holdfast snapshot --dir holdfast-1
    power_off n3; touch die; scontrol update nodename=n3 state=down reason=off""",
    {"rank.py": RANK},
    timeout=120,
)
print("\n".join(line[:250] for line in output.splitlines()))
if "saved /" not in output:
    give_up("there was no snapshot")
verdict(output.count("RESUMED") < 12 and "with a snapshot and a spare, the job did not resume")
