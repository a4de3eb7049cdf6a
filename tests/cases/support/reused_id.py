"""Two batch jobs have the same ID, and the second is requeued before its first `launch`."""

import tempfile

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, sys, time
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        print("FINDS", (found := store.get("state")) and found.value, flush=True)
        store.put("state", sys.argv[1].encode()); open("written", "w").close()
    if sys.argv[1] == "old": time.sleep(100)
"""
SCRIPT = """#!/bin/sh
if test $1 = new -a -z "$SLURM_RESTART_COUNT"; then touch preparing; sleep 100; fi
HOLDFAST_SNAPSHOT_EVERY=1800 holdfast launch --stage model $PYTHON $2/model.py $1
"""


def job(folder, name, then, options):
    submit = f"sbatch -N3 --requeue {options} -o $here/slurm-1.out $here/script.sh {name} $here"
    files = {"model.py": MODEL, "script.sh": SCRIPT}
    return play(f"here=$PWD; cd {folder}; {submit}; {then}; cd $here", files, ["KillWait=1"], 60)


def requeue_before_launch(options="", afterwards="true"):
    with tempfile.TemporaryDirectory() as one, tempfile.TemporaryDirectory() as other:
        job(
            one,
            "old",
            "await test -e written; holdfast snapshot --dir holdfast-1; scancel 1",
            options,
        )
        requeue = f"await test -e preparing; {afterwards}; scontrol requeue 1; release_requeued"
        print(output := job(other if CONTROL else one, "new", requeue, options))
    is_refused = not CONTROL and "of a job with the same ID" in output and "ExitCode=1:0" in output
    if "FINDS" not in output and not is_refused:
        give_up("the second job did not run")
    verdict("FINDS b'old'" in output and "the new job got the old job's data")
