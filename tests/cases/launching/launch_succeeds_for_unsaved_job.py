"""`launch` exits with 0 for a job that saves itself and has no last snapshot, as its ranks ended by `_exit(0)`."""

# Needs: slurm.
# In the control the ranks close first.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os
store = holdfast.open()
store.put("key", b"new")
if {CONTROL}: store.close()
os._exit(0)
"""
output = play(
    """HOLDFAST_SNAPSHOT_DIR=$PWD/saved sbatch --nodes=1 job.sbatch $PYTHON abrupt.py
    await job_has_ended""",
    files={"abrupt.py": MODEL},
    timeout=90,
)
print(output)
if "ExitCode" not in output:
    give_up("the job did not end")
has_failed = "ExitCode=1:0" in output and "last snapshot is not in" in output
verdict(not ("ExitCode=0:0" in output if CONTROL else has_failed) and "the exit code is wrong")
