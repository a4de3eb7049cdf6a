"""A job that a requeued job has submitted starts empty after its own requeue, if it names new folders."""

# Needs: slurm.
# The job is submitted with SLURM_RESTART_COUNT=1, as from the script of a requeued job. Its own
# requeue sets that to 1 again. In the control it inherits nothing.

from slurm import CONTROL, give_up, play, verdict

SECOND = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_DIR=$(mktemp -d $PWD/run.XXXX)
exec holdfast launch --requeue "$PYTHON" model.py
"""
MODEL = """
import holdfast, os, time
again = os.path.exists("saved")
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        print("AGAIN" if again else "FIRST", "counts", store.add("runs"), flush=True)
        open("second", "w").close()
    while not again: time.sleep(0.05)
"""
output = play(
    f"""export HOLDFAST_SNAPSHOT_EVERY=1800
    {"" if CONTROL else "SLURM_RESTART_COUNT=1"} sbatch --nodes=3 second.sbatch
    await test -e second; holdfast snapshot --dir run.*; touch saved
    requeue_unsaved; release_requeued; await grep -q AGAIN slurm-1.out""",
    {"second.sbatch": SECOND, "model.py": MODEL},
    ["KillWait=1"],
    timeout=60,
)
print(output)
if "AGAIN counts" not in output or "load it with" not in output:
    give_up("the job was not saved, or did not run again")
verdict("AGAIN counts 1" in output and "the job was saved, and its next run started empty")
