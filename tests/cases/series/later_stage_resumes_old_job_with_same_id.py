"""A stage that first runs after a requeue starts from the snapshot of an earlier job with the same ID."""

# Needs: slurm.
# Two clusters share a folder, or Slurm's IDs began again. The second job has two named stages and no
# HOLDFAST_RESTORE, and is requeued in its first. Its second must start empty. The control uses another folder.

import tempfile

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, sys, time
run, name = int(os.environ.get("SLURM_RESTART_COUNT", 0)), sys.argv[1]
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        print(f"{name} in run {run} finds", (found := store.get("state")) and found.value, flush=True)
        store.put("state", name.encode())
        open(f"{name}-{run}", "w").close()
    if run == 0: time.sleep(100)
"""
SCRIPT = """#!/bin/bash
#SBATCH --nodes=3 --no-kill --requeue --open-mode=append
for stage in "${@:2}"; do holdfast launch --requeue --stage $stage $PYTHON $1/model.py $stage; done
"""


def job(folder, stages, then):
    return play(
        f"""export HOLDFAST_SNAPSHOT_EVERY=1800
    here=$PWD; cd {folder}; sbatch -o $here/slurm-1.out $here/stages.sbatch $here {stages}
        await test -e {stages.split()[0]}-0; holdfast snapshot --dir holdfast-1; {then}; cd $here""",
        {"model.py": MODEL, "stages.sbatch": SCRIPT},
        ["KillWait=1"],
        timeout=60,
    )


with tempfile.TemporaryDirectory() as one, tempfile.TemporaryDirectory() as other:
    job(one, "old", "scancel 1")
    output = job(other if CONTROL else one, "spinup main", "requeue_unsaved; release_requeued")
print(output)
if "spinup in run 1 finds b'spinup'" not in output or "main in run 1 finds" not in output:
    give_up("the second job did not resume")
verdict("main in run 1 finds None" not in output and "the second stage got the old job's data")
