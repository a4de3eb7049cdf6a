"""`launch` exits with 0 for a job that has no last snapshot, if the program chose its own HOLDFAST_DIR.

Promise: docs/slurm.md: the exit code "is at least 1 if the job lacks its last snapshot".
Control: the program keeps the directory.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os
if {not CONTROL}: os.environ["HOLDFAST_DIR"] += "-own"
store = holdfast.open()
store.put("key", b"new")
print("STORED", flush=True)
os._exit(0)
"""
output = play(
    """HOLDFAST_SNAPSHOT_DIR=$PWD/saved sbatch --nodes=1 job.sbatch $PYTHON abrupt.py
    await job_has_ended; holdfast get --snapshot saved key || echo UNSAVED""",
    files={"abrupt.py": MODEL},
    timeout=90,
)
print(output)
if not all(word in output for word in ("ExitCode", "STORED", "UNSAVED")):
    give_up("the job did not end unsaved")
verdict("ExitCode=0:0" in output and "the job succeeded with no snapshot")
