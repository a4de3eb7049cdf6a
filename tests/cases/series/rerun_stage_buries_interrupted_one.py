"""After a requeue, a named stage starts from the rerun stage before it, not from its own snapshot."""

# Needs: slurm.
# Only the second stage has HOLDFAST_RESTORE. In the control each has a series of its own.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, sys, time
stage, run = sys.argv[1], int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        print(f"RUN {run} {stage} finds", [key for key in ("load", "forecast") if store.get(key)], flush=True)
        store.put(stage, b"done")
        open(f"{stage}-{run}", "w").close()
    while stage == "forecast" and run == 0: time.sleep(0.05)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved
holdfast launch --stage load "$PYTHON" model.py load
{"export HOLDFAST_SNAPSHOT_DIR=$PWD/other" if CONTROL else ""}
HOLDFAST_RESTORE=$PWD/saved holdfast launch --stage forecast --requeue "$PYTHON" model.py forecast
"""
output = play(
    """export HOLDFAST_SNAPSHOT_EVERY=1800
    sbatch --nodes=5 two.sbatch; await test -e forecast-0; holdfast snapshot --dir holdfast-1
    await grep -q 'RUN 0 forecast' slurm-1.out; requeue_unsaved; release_requeued""",
    {"two.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
)
print(output)
if "RUN 0 forecast finds ['load']" not in output or "RUN 1 forecast finds" not in output:
    give_up("the forecast did not run twice")
verdict(
    "RUN 1 forecast finds ['load', 'forecast']" not in output
    and "the forecast lost what it had saved before the requeue"
)
