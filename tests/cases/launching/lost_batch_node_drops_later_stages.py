"""If the batch node goes in a script's first stage, the rest never run, and the events give code 0."""

# Needs: slurm.
# It follows the runbook: drain the node, and cut its power. The control does so to another node.

from slurm import CONTROL, give_up, play, verdict

NODE = "n1" if CONTROL else "n0"
MODEL = """
import holdfast, os, sys, time
with holdfast.open(retry_for=30) as store:
    open(f"{sys.argv[1]}-{store.rank}-{os.environ['HOLDFAST_RESTARTS']}", "w").close()
    while not os.path.exists("go"):
        store.get("key")
        time.sleep(0.05)
print("FINISHED", sys.argv[1], flush=True)
"""
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
holdfast launch --stage spinup --spares 1 --requeue "$PYTHON" model.py spinup
holdfast launch --stage forecast --spares 1 --requeue "$PYTHON" model.py forecast
"""
output = play(
    f"""sbatch --nodes=7 two.sbatch; await test -e spinup-5-0; export HOLDFAST_DIR=holdfast-1
    holdfast drain {NODE}; await test -e spinup-{NODE[1]}-1; power_off {NODE}; touch go
    await grep -q "all ranks have ended\\|FINISHED forecast" holdfast-1/launch.out holdfast-1/rank-0.out
    if grep -q requeueing holdfast-1/launch.out; then release_requeued; fi
    await job_has_ended; holdfast events | tail -n 1""",
    {"two.sbatch": SCRIPT, "model.py": MODEL},
    timeout=90,
)
print(output)
if "drained 1 rank" not in output:
    give_up("the node was not drained")
verdict("FINISHED forecast" not in output and "the second stage never ran")
