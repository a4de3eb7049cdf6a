"""`launch --respawn` restarts no rank that fails before `open`, if the directory has had a job."""

# Needs: slurm.
# The second stage's ranks fail once before `open`, as when an input is late. In the control it is
# the first stage's that do.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os, sys
name = sys.argv[1]
if name == "{"land" if CONTROL else "ocean"}" and os.environ["HOLDFAST_RESTARTS"] == "0": sys.exit("no input yet")
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        found = store.get("state")
        print(f"STAGE {{name}} finds {{found and found.value}}", flush=True)
        store.put("state", name.encode())
"""
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
for model in land ocean; do
  HOLDFAST_SNAPSHOT_DIR=$PWD/$model.saved holdfast launch --respawn "$PYTHON" model.py $model
  echo "EXIT $model $?"
done
"""
output = play("sbatch --nodes=3 two.sbatch", {"two.sbatch": SCRIPT, "model.py": MODEL}, timeout=60)
print(output)
if "EXIT land 0" not in output:
    give_up("the first stage failed")
verdict(
    "STAGE ocean finds None" not in output
    and "the second stage's ranks were not restarted, or did not start empty"
)
