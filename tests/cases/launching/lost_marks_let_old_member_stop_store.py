"""A replaced member's `serve --stop` closes the store once the job's marks have been removed.

The member fails once, and leaves its variables in a file. Commands with those stand for its processes
on a node that was cut off. The store knows the successor, and so refuses their put.

Promise: docs/slurm.md: "If the old processes return, their calls end with `Closed`."
Control: the marks stay.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

OLD = """. ./old.env
holdfast put state old || echo FENCED
holdfast serve --stop || true
"""
MEMBER = f"""set -e
if [ $HOLDFAST_RESTARTS = 0 ]; then export -p | grep -E ' (HOLDFAST_|SLURM_JOB_ID)' >old.env; exit 1; fi
holdfast put state begun
{"" if CONTROL else "rm -r $HOLDFAST_DIR/holdfast.marks"}
bash old.sh
for second in $(seq 10); do holdfast get state || break; sleep 1; done
holdfast put state final && echo FINISHED || echo STOPPED
"""
output = play(
    "sbatch --nodes=1 --ntasks-per-node=1 job.sbatch --members 1 bash member.sh; await job_has_ended",
    {"old.sh": OLD, "member.sh": MEMBER},
)
print("\n".join(line[:200] for line in output.splitlines()))
if "FENCED" not in output or not ("FINISHED" in output or "STOPPED" in output):
    give_up("the member was not replaced")
verdict("STOPPED" in output and "the replaced process closed the store")
