"""An old member's `serve --stop` closes the store under a successor that has attached, but made no call.

The member fails once, and leaves its variables in a file. A command with those stands for its script
on a node that was cut off, and returns while the successor reads its input.

Promise: docs/slurm.md: "If the old processes return, their calls end with `Closed`."
Control: the successor has made one get.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MEMBER = """
if [ $HOLDFAST_RESTARTS = 0 ]; then export -p | grep -E ' (HOLDFAST_|SLURM_JOB_ID)' >old.env; exit 1; fi
$PYTHON model.py || true
"""
MODEL = f"""
import holdfast, os, time
store = holdfast.attach(retry_for=30)
if {CONTROL}: store.get("state")
has_stopped = os.system("bash -c '. ./old.env; holdfast serve --stop'") == 0
try:
    for _ in range(300 if has_stopped else 1): store.put("state", b"new"), time.sleep(0.1)
    print("FINISHED")
except holdfast.Closed:
    print("STOPPED")
"""
output = play(
    "sbatch --nodes=1 --ntasks-per-node=1 job.sbatch --members 1 bash member.sh; await job_has_ended",
    {"member.sh": MEMBER, "model.py": MODEL},
)
print("\n".join(line[:200] for line in output.splitlines()))
if "FINISHED" not in output and "STOPPED" not in output:
    give_up("the member was not replaced")
verdict("STOPPED" in output and "the replaced process closed the store")
