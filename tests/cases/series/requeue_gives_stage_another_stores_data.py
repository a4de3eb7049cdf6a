"""After a requeue, a script's second store starts from the first one's snapshot."""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, sys, time
name, run = sys.argv[1], int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        if name == "seed":
            store.put("state", b"a month of ocean")
        else:
            found = store.get("state")
            print(f"STAGE {name} finds {found and found.value}", flush=True)
        if name == "land":
            store.put("state", b"land")
            open(f"land-{run}", "w").close()
    while name == "land" and not os.path.exists("go"): time.sleep(0.05)
"""
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
for model in land ocean; do  # Two stores, each with its own directory and its own series.
  export HOLDFAST_DIR=$PWD/$model.job HOLDFAST_SNAPSHOT_DIR=$PWD/$model.saved HOLDFAST_SNAPSHOT_EVERY=1
  export HOLDFAST_RESTORE=$HOLDFAST_SNAPSHOT_DIR
  holdfast launch "$PYTHON" model.py $model; echo "EXIT $model $?"
done
"""
REQUEUE = "scontrol requeue 1; release_requeued; await test -e land-1"
output = play(
    f"""HOLDFAST_SNAPSHOT_DIR=$PWD/ocean.saved holdfast run --quiet --nodes 3 -- "$PYTHON" model.py seed
    sbatch --nodes=3 two.sbatch; await test -e land-0; await test -e land.saved/snapshot-000002
    {"" if CONTROL else REQUEUE}
    touch go; await job_has_ended
    "$PYTHON" -c "import holdfast; print('SERIES has', holdfast.open_snapshot('ocean.saved').get('state').value)" """,
    {"two.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
)
print(output)
if "STAGE ocean finds" not in output:
    give_up("the second stage did not run")
verdict(
    "STAGE ocean finds b'a month of ocean'" not in output
    and "the ocean store was started from the land store's snapshot, and saved that as its own newest"
)
