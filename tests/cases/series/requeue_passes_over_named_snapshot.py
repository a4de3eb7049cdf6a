"""A requeued job starts empty, though its program has saved a snapshot in its snapshot directory.

It is called step-1200, and in the control snapshot-1200. A refusal is no fault.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os, time
is_first_run = os.environ.get("SLURM_RESTART_COUNT", "0") == "0"
with holdfast.open(retry_for=30) as store:
    if store.rank == 0 and is_first_run:
        store.put("state", b"saved")
        store.snapshot("saved/{"snapshot" if CONTROL else "step"}-1200").wait()
        os.write(1, b"SNAPSHOT TAKEN\\n")
        open("taken", "w").close()
    while is_first_run: time.sleep(0.05)
    os.write(1, b"RESUMED\\n" if "state" in store else b"EMPTY\\n")
"""
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved
holdfast launch "$PYTHON" model.py
"""
output = play(
    """sbatch --nodes=3 job.sbatch; await test -e taken; sleep 1
    requeue_unsaved; release_requeued""",
    {"job.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
    timeout=120,
)
print(output)
if "SNAPSHOT TAKEN" not in output or "Restarts=1" not in output:
    give_up("the job was not saved and run again")
if CONTROL and "RESUMED" not in output and "EMPTY" not in output:
    give_up("the second run did not open its store")
verdict("EMPTY" in output and "ExitCode=0:0" in output and "it started empty, and succeeded")
