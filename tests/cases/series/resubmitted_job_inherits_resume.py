"""A job that a requeued job's rank submits starts from the snapshot of before the requeue, not the series' newest."""

# Needs: slurm.
# The user sets HOLDFAST_RESTORE=$HOLDFAST_SNAPSHOT_DIR once, before `sbatch`, and the model submits its own next
# leg. After a requeue `launch` has replaced HOLDFAST_RESTORE by one snapshot's path, which the next job inherits.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os, subprocess, sys, time
job, run = os.environ["SLURM_JOB_ID"], int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    first = store.rank == 0
    if job == "1" and run == 0 and {not CONTROL}:
        if first: store.put("state", b"half"); open("half", "w").close()
        time.sleep(100)
    if first and job == "1":
        store.put("state", b"finished")
        subprocess.run("sbatch --nodes=3 --dependency=afterok:1 job.sbatch --requeue $PYTHON model.py", shell=True)
    if first and job == "2":
        print("NEXT JOB finds", store.get("state").value, flush=True)
        open("done", "w").close()
"""
REQUEUE = (
    "await test -e half; holdfast snapshot --dir holdfast-1; requeue_unsaved; release_requeued"
)
output = play(
    f"""export HOLDFAST_SNAPSHOT_EVERY=1800
    export HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_RESTORE=$PWD/saved
    sbatch --nodes=3 job.sbatch --requeue $PYTHON model.py; {"" if CONTROL else REQUEUE}
    await test -e done""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=90,
)
print(output)
if "NEXT JOB finds" not in output:
    give_up("the next job did not run")
verdict(
    "finds b'finished'" not in output and "the next job lacks all that was stored after the requeue"
)
