"""A job whose ID an earlier job had in the same folder gets that job's data after a requeue, or cannot resume."""

# Needs: slurm.
# Two clusters share a file system, or Slurm's IDs began again. `holdfast-1` is left from the first job.
# With --stage the new job, requeued before its first save, loads the old job's snapshot. With --unnamed it has
# saved, and fails at the requeue. --control submits the second job from another folder.

import sys
import tempfile

from slurm import CONTROL, give_up, play, verdict

UNNAMED = "--unnamed" in sys.argv
MODEL = """
import holdfast, os, sys, time
run = int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        print(f"RUN {run} finds", (found := store.get("state")) and found.value, flush=True)
        store.put("state", sys.argv[1].encode())
        open(f"{sys.argv[1]}-{run}", "w").close()
    if run == 0: time.sleep(100)
"""
SAVE = "holdfast snapshot --dir holdfast-1"


def job(folder, name, then):
    stage = "" if UNNAMED else "--stage model"
    return play(
        f"""export HOLDFAST_SNAPSHOT_EVERY=1800; here=$PWD; cd {folder}
        sbatch -N3 -o $here/slurm-1.out $here/job.sbatch --requeue {stage} $PYTHON $here/model.py {name}
        await test -e {name}-0; await grep -q 'RUN 0' $here/slurm-1.out; {then}; cd $here""",
        {"model.py": MODEL},
        ["KillWait=1"],
        timeout=60,
    )


with tempfile.TemporaryDirectory() as one, tempfile.TemporaryDirectory() as other:
    job(one, "old", f"{SAVE}; scancel 1")
    requeue = "requeue_unsaved; release_requeued"
    output = job(other if CONTROL else one, "new", f"{SAVE}; {requeue}" if UNNAMED else requeue)
print(output)
if "RUN 0 finds None" not in output:
    give_up("the second job did not start empty")
wanted = "RUN 1 finds b'new'" if UNNAMED else "RUN 1 finds None"
verdict(wanted not in output and "the requeued job did not get its own state")
