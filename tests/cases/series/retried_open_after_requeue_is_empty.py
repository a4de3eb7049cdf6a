"""After a requeue, an `open` that is repeated because its restore failed gets an empty store."""

# Needs: slurm.
# One file of the snapshot cannot be read for a moment (here it is away). The program tries `open` again.
# --control leaves the requeue out: the same snapshot is named in HOLDFAST_RESTORE, with the same fault.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import glob, holdfast, os, sys, time
again = "SLURM_RESTART_COUNT" in os.environ or os.environ["SLURM_JOB_ID"] == "2"
first = os.environ["HOLDFAST_RANK"] == "0"
if again and first:
    file = glob.glob("holdfast-1/snapshots/snapshot-000001/range-*")[0]
    os.rename(file, "away")
for attempt in range(3):
    try:
        store = holdfast.open(retry_for=30)
        break
    except holdfast.Error as error:
        print("open failed:", error, flush=True)
        if first and attempt == 0: os.rename("away", file)
        time.sleep(1)
with store:
    if again and first:
        print(f"ATTEMPT {attempt} finds", (found := store.get("state")) and found.value, flush=True)
        open("done", "w").close()
    if not again:
        if first: store.put("state", b"saved"); open("ready", "w").close()
        time.sleep(100)
"""
SUBMIT = "HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=3 job.sbatch --requeue $PYTHON model.py"
NEXT = f"scancel 1; HOLDFAST_RESTORE=$PWD/holdfast-1/snapshots/snapshot-000001 {SUBMIT}"
output = play(
    f"""{SUBMIT}; await test -e ready; holdfast snapshot --dir holdfast-1
    {NEXT if CONTROL else "requeue_unsaved; release_requeued"}; await test -e done""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=90,
)
print(output)
if "ATTEMPT 1 finds" not in output:
    give_up("the first open did not fail, or the second did")
verdict("finds b'saved'" not in output and "the second open gave an empty store")
