"""A job is requeued after its program has had two stores in one series, both outside HOLDFAST_DIR."""

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
run = int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(dir="main", retry_for=30) as store:
    print(f"RUN {{run}} finds", (found := store.get("state")) and found.value, flush=True)
    store.put("state", b"main")
if run == 0:
    for _ in range({count}):
        with holdfast.open(dir="side", restore="saved", retry_for=30) as store:
            store.put("state", b"side")
    open("ready", "w").close(); time.sleep(100)
"""
SAVED = """
import glob, holdfast
for path in glob.glob("saved/snapshot-??????"):
    print("SAVED", holdfast.open_snapshot(path).get("state").value)
"""
REFUSAL = "may be this stage's snapshot or another store's"


def fault_in(output):
    """The job must resume with its own data, or be refused in such a way that it still can."""
    if "RUN 1 finds b'side'" in output:
        return "the first store got the side store's data"
    if "RUN 1 finds b'main'" in output and "ExitCode=0:0" in output:
        return None
    if CONTROL or "RUN 1" in output or REFUSAL not in output or "ExitCode=1:0" not in output:
        return "the job neither resumed with its data, nor was refused for its side store"
    return "SAVED b'main'" not in output and "no snapshot of the first store is left"


def requeue_after_side_stores(count):
    output = play(
        """HOLDFAST_SNAPSHOT_DIR=saved sbatch -N1 job.sbatch --stage model $PYTHON model.py
        await test -e ready; scontrol requeue 1; release_requeued; echo REQUEUED
        $PYTHON saved.py""",
        {"model.py": MODEL.format(count=0 if CONTROL else count), "saved.py": SAVED},
        ["KillWait=1"],
        timeout=60,
    )
    print(output)
    if "REQUEUED" not in output:
        give_up("the job was not requeued")
    verdict(fault_in(output))
