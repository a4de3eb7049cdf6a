"""If a job is requeued before its first launch, that launch starts with an earlier step's data."""

# Needs: slurm.
# The script has no HOLDFAST_RESTORE. A step of `holdfast run` says whose its snapshots are. One of
# `srun` does not, so the launch must refuse it. The control is not requeued, and both start empty.

from slurm import CONTROL, give_up, play, verdict
from staged import MODEL

SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
if [ -z "$SLURM_RESTART_COUNT" ]; then
  HOLDFAST_SNAPSHOT_DIR=$PWD/land holdfast run --nodes 3 -- "$PYTHON" model.py run
  HOLDFAST_SNAPSHOT_DIR=$PWD/sea HOLDFAST_DIR=$PWD/meet srun --wait=0 "$PYTHON" model.py srun
  {"true" if CONTROL else "touch tried; sleep infinity"}
fi
for stage in land sea; do
  HOLDFAST_SNAPSHOT_DIR=$PWD/$stage holdfast launch --stage $stage "$PYTHON" model.py $stage
done
"""
REQUEUE = "; await test -e tried; scontrol requeue 1; release_requeued"
output = play(
    "sbatch --nodes=3 my.sbatch" + ("" if CONTROL else REQUEUE),
    {"my.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
)
print(output)
if "srun finds" not in output or "land finds" not in output:
    give_up("the steps did not all run")
wanted = ("land finds None", "sea finds None" if CONTROL else "or another store's")
verdict(any(line not in output for line in wanted) and "a stage started with a step's keys")
