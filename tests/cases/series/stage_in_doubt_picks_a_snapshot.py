"""After a requeue, a stage silently passes over its own snapshot, though it may be meant to carry that on."""

# Needs: slurm.
# The second stage closes its store and is then requeued, as if it had closed at the SIGTERM. The first
# stage runs again, from its own snapshot. In the control the script skips it, so there is no doubt.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, sys, time
stage, run = sys.argv[1], int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    print(f"RUN {run} {stage}", flush=True)
if stage == "forecast" and run == 0:
    open("closed", "w").close()
    time.sleep(100)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved
{"[ -e closed ] ||" if CONTROL else ""} holdfast launch --stage load "$PYTHON" model.py load
HOLDFAST_RESTORE=$PWD/saved holdfast launch --stage forecast "$PYTHON" model.py forecast
"""
output = play(
    "sbatch --nodes=3 two.sbatch; await test -e closed; scontrol requeue 1; release_requeued",
    {"two.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
)
print(output)
if ("RUN 1 forecast" if CONTROL else "RUN 1 load") not in output:
    give_up("the job did not run again")
is_refused = "may be meant to carry on from its own" in output and "RUN 1 forecast" not in output
verdict(not CONTROL and not is_refused and "the launch chose between two snapshots")
