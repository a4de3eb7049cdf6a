"""A job that has a comment of its own is taken for another job after a requeue.

It has its token in HOLDFAST_SUBMISSION. In the control it has neither.
"""

# Needs: slurm.

from slow_last_save import RANK
from slurm import CONTROL, give_up, play, verdict

output = play(
    f"""export HOLDFAST_SNAPSHOT_EVERY=1800
    {"sbatch" if CONTROL else "HOLDFAST_SUBMISSION=$RANDOM sbatch --comment=ocean"} --nodes=4 job.sbatch --requeue "$PYTHON" rank.py
    await test -e ready; export HOLDFAST_DIR=holdfast-1
    holdfast put state kept && holdfast snapshot && echo SAVED
    requeue_unsaved; release_requeued""",
    {"rank.py": RANK},
    ["KillWait=1"],
)
print(output)
if "SAVED" not in output:
    give_up("the first run did not save")
verdict("FINDS b'kept'" not in output and "the job did not resume")
