"""A requeue misses the snapshots of a program that names its own series."""

# Needs: slurm.

import sys

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
run = int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        found = store.get("state")
        print(f"after {run} requeues the state is {found and found.value}", flush=True)
        if run == 0: store.put("state", b"a day of work")
        open(f"run-{run}", "w").close()
    while run == 0: time.sleep(0.05)
"""
if CONTROL:
    SETTING = ""
elif "--clean-env" in sys.argv:  # As a container does that is given only Holdfast's variables.
    SETTING = "unset SLURM_JOB_ID"
else:
    SETTING = "export HOLDFAST_SNAPSHOT_DIR=$PWD/results"
WRAPPER = f'{SETTING}\nexec "$PYTHON" model.py\n'
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
exec holdfast launch --requeue bash model.sh
"""
output = play(
    """export HOLDFAST_SNAPSHOT_EVERY=1800
    sbatch --nodes=3 job.sbatch; await test -e run-0
    holdfast snapshot --dir holdfast-1
    requeue_unsaved; release_requeued; await test -e run-1""",
    {"job.sbatch": SCRIPT, "model.py": MODEL, "model.sh": WRAPPER},
    ["KillWait=1"],
)
print(output)
if "after 1 requeues" not in output:
    give_up("the job was not requeued")
verdict(
    "after 1 requeues the state is None" in output
    and "the requeued job started empty, though it had been saved"
)
