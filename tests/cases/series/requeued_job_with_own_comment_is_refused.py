"""A job that has a comment of its own is taken for another job after a requeue.

In the control it has none.
"""

# Needs: slurm.

from slow_last_save import RANK
from slurm import CONTROL, give_up, play, verdict

output = play(
    f"""sbatch --nodes=4 {"" if CONTROL else "--comment=ocean"} job.sbatch "$PYTHON" rank.py
    await test -e ready; export HOLDFAST_DIR=holdfast-1
    holdfast put state kept && holdfast snapshot && echo SAVED
    scontrol requeue 1; release_requeued""",
    {"rank.py": RANK},
    ["KillWait=1"],
)
print(output)
if "SAVED" not in output:
    give_up("the first run did not save")
verdict("FINDS b'kept'" not in output and "the job did not resume")
