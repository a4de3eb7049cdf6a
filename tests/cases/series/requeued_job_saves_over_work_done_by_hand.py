"""While a requeued job waits, a store outside Slurm carries its series on. The job saves over that.

A refusal is no fault. In the control no other store runs, and the requeued job must resume.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict
from staged import MODEL

SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_RESTORE=$PWD/saved HOLDFAST_SNAPSHOT_EVERY=1800
holdfast launch "$PYTHON" model.py "$@"
"""
BY_HAND = """HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_RESTORE=$PWD/saved \
    holdfast run --nodes 1 --dir by-hand -- "$PYTHON" model.py second"""
output = play(
    f"""sbatch --nodes=3 job.sbatch first lasts; await test -e first-0
    holdfast snapshot --dir holdfast-1; scontrol requeuehold 1
    await sh -c 'squeue -h -j 1 -o %T | grep -q PENDING'
    {"true" if CONTROL else BY_HAND}
    scontrol release 1; release_requeued""",
    {"job.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
)
print(output)
if "Restarts=1" not in output or not (CONTROL or "RUN 0 second finds b'first'" in output):
    give_up("the jobs did not run in turn")
if CONTROL:
    verdict("RUN 1 first finds b'first'" not in output and "the requeued job did not resume")
verdict(
    ("RUN 1 first" in output or "another store has saved" not in output)
    and "the requeued job was not refused"
)
