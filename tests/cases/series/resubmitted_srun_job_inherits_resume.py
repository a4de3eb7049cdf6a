"""A job that a requeued job's rank submits, and that uses plain srun, starts from the snapshot of before the requeue."""

# Needs: slurm.
# The user sets HOLDFAST_RESTORE to the series once. The next job, say for analysis, drops the rank's own place, as it
# must, but inherits the one snapshot that `launch` put there. The control has no requeue.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os, subprocess, time
job, run = os.environ["SLURM_JOB_ID"], int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    first = store.rank == 0
    if job == "1" and run == 0 and {not CONTROL}:
        if first: store.put("state", b"half"); open("half", "w").close()
        time.sleep(100)
    if first and job == "1":
        store.put("state", b"finished")
        subprocess.run("sbatch --nodes=3 --dependency=afterok:1 next.sbatch", shell=True)
    if first and job == "2":
        print("NEXT JOB finds", store.get("state").value, flush=True)
        open("done", "w").close()
"""
NEXT = """#!/bin/bash
unset HOLDFAST_RANK HOLDFAST_SIZE HOLDFAST_RESTARTS
HOLDFAST_DIR=$PWD/next srun --ntasks=3 $PYTHON model.py
"""
REQUEUE = (
    "await test -e half; holdfast snapshot --dir holdfast-1; requeue_unsaved; release_requeued"
)
output = play(
    f"""export HOLDFAST_SNAPSHOT_EVERY=1800
    export HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_RESTORE=$PWD/saved
    sbatch --nodes=3 job.sbatch --requeue $PYTHON model.py; {"" if CONTROL else REQUEUE}
    await test -e done""",
    {"model.py": MODEL, "next.sbatch": NEXT},
    ["KillWait=1"],
    timeout=90,
)
print(output)
if "NEXT JOB finds" not in output:
    give_up("the next job did not run")
verdict("finds b'finished'" not in output and "the next job lacks all since the requeue")
