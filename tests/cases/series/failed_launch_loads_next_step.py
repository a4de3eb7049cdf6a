"""After a requeue, a launch that had failed before `open` starts with the next step's data."""

# Needs: slurm.
# The step meets in the same directory. In the control it saves in a series of its own.

from slurm import CONTROL, give_up, play, verdict
from staged import MODEL

SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_DIR=$PWD/meet
[ -z "$SLURM_RESTART_COUNT" ] || exec holdfast launch --stage sea "$PYTHON" model.py sea
holdfast launch --stage sea false
HOLDFAST_SNAPSHOT_DIR=$PWD/{"other" if CONTROL else "saved"} srun --overlap --wait=0 "$PYTHON" model.py step
touch tried; sleep infinity
"""
output = play(
    "sbatch --nodes=3 my.sbatch; await test -e tried; scontrol requeue 1; release_requeued",
    {"my.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
)
print(output)
if "step finds" not in output or "sea finds" not in output:
    give_up("the steps did not both run")
verdict("sea finds None" not in output and "the stage started with the step's keys")
