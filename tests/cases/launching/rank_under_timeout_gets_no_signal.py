"""Under `launch`, a rank that runs under `timeout` gets none of Slurm's signals, so the job ends with no last snapshot."""

# Needs: slurm.
# `timeout` makes a process group of its own, and the task signals only the group that it made.
# The control has `timeout --foreground`, which makes none. --srun shows that the same command works under plain srun.

import sys

from slurm import CONTROL, give_up, play, verdict

PUT = """
import holdfast
with holdfast.attach(dir="job", timeout=30, retry_for=30) as store: store.put("k", b"final")
print("STORED")
"""
RANK = f"timeout {'--foreground' if CONTROL else ''} 1h holdfast serve"
JOB = f"--wrap 'srun {RANK}'" if "--srun" in sys.argv else f"job.sbatch {RANK}"
output = play(
    f"""HOLDFAST_DIR=$PWD/job HOLDFAST_SNAPSHOT_DIR=$PWD/saved sbatch --nodes=4 {JOB}
    await test -d job; $PYTHON put.py; sleep 1; scancel 1; await eval '[[ -z $(squeue -h) ]]'; ls saved""",
    {"put.py": PUT},
    ["KillWait=10"],
    timeout=90,
)
print(output)
if "STORED" not in output:
    give_up("the job did not run")
verdict("snapshot-000001\n" not in output and "the servers got no SIGTERM, and were killed unsaved")
