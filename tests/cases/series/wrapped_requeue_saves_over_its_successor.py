"""A requeued job whose wrapper hides Slurm's and `launch`'s variables saves over another's work.

A refusal is no fault. In the control no other job runs, and the requeued one must resume.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict
from staged import MODEL

SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_RESTORE=$PWD/saved HOLDFAST_SNAPSHOT_EVERY=1800
holdfast launch bash wrapper.sh "$PYTHON" model.py "$@"
"""
WRAPPER = """
for name in PYTHONPATH HOLDFAST_{RANK,SIZE,RESTARTS,DIR,RESTORE,SNAPSHOT_DIR,SNAPSHOT_EVERY}; do
  passed+=("$name=${!name}")
done
exec env -i "${passed[@]}" RUN="${SLURM_RESTART_COUNT:-0}" "$@"
"""
output = play(
    f"""sbatch --nodes=3 job.sbatch first lasts; await test -e first-0
    holdfast snapshot --dir holdfast-1; scontrol requeuehold 1
    await sh -c 'squeue -h -j 1 -o %T | grep -q PENDING'
    {"true" if CONTROL else "sbatch --wait --nodes=3 job.sbatch second"}
    scontrol release 1; release_requeued""",
    {
        "job.sbatch": SCRIPT,
        "wrapper.sh": WRAPPER,
        "model.py": MODEL.replace("SLURM_RESTART_COUNT", "RUN"),
    },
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
