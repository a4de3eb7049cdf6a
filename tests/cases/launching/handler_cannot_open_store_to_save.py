"""A program that opens the store only to checkpoint can no longer do so when Slurm ends its job.

Its handler of SIGTERM sets a flag. It then opens the store, writes its state and closes, which saves it.
In the control a file tells it to stop.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import os, signal, time, holdfast
stop = []
signal.signal(signal.SIGTERM, lambda *_: stop.append(1))
def checkpoint(state):
    with holdfast.open(retry_for=30) as store:
        store.put(f"state/{store.rank}", state)
checkpoint(b"old")
open("ready-" + os.environ["HOLDFAST_RANK"], "w").close()
while not stop and not os.path.exists("stop"):
    time.sleep(0.05)
print("STOPPING", flush=True)
time.sleep(1.5)  # It ends its step.
checkpoint(b"new")
"""
output = play(
    f"""HOLDFAST_SNAPSHOT_DIR=$PWD/saved sbatch -N3 job.sbatch "$PYTHON" model.py
    for rank in 0 1 2; do await test -e ready-$rank; done; sleep 1
    {"touch stop" if CONTROL else "scancel 1"}
    await eval '[[ -z $(squeue --noheader --jobs=1 --states=running,completing) ]]'
    echo SAVED $(holdfast get state/0 --snapshot saved)""",
    {"model.py": MODEL},
    ["KillWait=15"],
    timeout=60,
)
print(output)
if "STOPPING" not in output:
    give_up("the handlers did not run")
verdict("SAVED new" not in output and "the last checkpoint was not saved")
