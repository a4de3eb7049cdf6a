"""Jobs that are chained by `singleton` all fail while Slurm is still ending the one before."""

# Needs: slurm.
# The first job's ranks catch SIGTERM and are killed after KillWait. In the control they end at SIGTERM.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os, signal, time
job = os.environ["SLURM_JOB_ID"]
if not {CONTROL}: signal.signal(signal.SIGTERM, lambda *_: print("will stop after this step", flush=True))
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        print("JOB", job, "COUNTS", store.add("jobs", 1), flush=True)
        open("up", "w").close()
    while job == "1": time.sleep(0.1)
"""
SCRIPT = """#!/bin/bash
#SBATCH --nodes=2 --no-kill --job-name=chain --dependency=singleton
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_RESTORE=$PWD/saved
exec holdfast launch "$PYTHON" model.py
"""
output = play(
    """sbatch job.sh; await test -e up; holdfast snapshot --dir holdfast-1
    sbatch job.sh; sbatch job.sh; scancel 1""",
    {"job.sh": SCRIPT, "model.py": MODEL},
    settings=["KillWait=7"],
    timeout=70,
)
print(output)
if "JOB 1 COUNTS 1" not in output:
    give_up("the first job did not run")
verdict(
    "JOB 2 COUNTS 2" not in output and f"{3 - output.count('COUNTS')} of 2 later jobs were refused"
)
