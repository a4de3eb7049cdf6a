"""A stage is sealed and saved as its batch node is set down, and is then taken to have closed.

The first stage runs again after the requeue, so the second has two snapshots to choose from. Had
its program closed the store, it would have to refuse. In the control the script skips the load.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, sys, time
stage, run = sys.argv[1], int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    if store.rank == 1:
        print(f"RUN {run} {stage} COUNTS", store.add(stage), flush=True)
        open(stage, "w").close()
    if stage == "forecast" and run == 0: time.sleep(100)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved
{"[ -e forecast ] ||" if CONTROL else ""} holdfast launch --stage load "$PYTHON" model.py load
HOLDFAST_RESTORE=$PWD/saved holdfast launch --stage forecast "$PYTHON" model.py forecast
"""
output = play(
    """sbatch --nodes=4 two.sbatch; await test -e forecast; sleep 2
    scontrol update nodename=n0 state=down reason=dimm; release_requeued""",
    {"two.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=10"],
)
print(output)
if "Restarts=1" not in output:
    give_up("the job did not run again")
verdict("RUN 1 forecast COUNTS 2" not in output and "the stage did not go on from its own save")
