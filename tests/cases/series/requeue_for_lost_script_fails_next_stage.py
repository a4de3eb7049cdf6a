"""A job that is requeued to run the rest of its script fails there, as its finished stage passes for interrupted."""

# Needs: slurm.
# The stages have no names and a series each, and the script skips the first if that is done. The
# control loses no node, and requeues the job between the stages.

from slurm import CONTROL, give_up, play, verdict

FAULT = "true" if CONTROL else "holdfast drain n0; await test -e up-0-1; power_off n0"
MODEL = """
import holdfast, os, sys, time
with holdfast.open(retry_for=30) as store:
    open(f"up-{store.rank}-{os.environ['HOLDFAST_RESTARTS']}", "w").close()
    while not os.path.exists("go"): time.sleep(0.05)
open("done-" + sys.argv[1], "w").close()
print("FINISHED", sys.argv[1], flush=True)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
if [ ! -e done-spinup ]; then
  HOLDFAST_SNAPSHOT_DIR=$PWD/spun holdfast launch --spares 1 --requeue "$PYTHON" model.py spinup
  {"scontrol requeue 1; sleep 100" if CONTROL else ""}
fi
HOLDFAST_SNAPSHOT_DIR=$PWD/saved holdfast launch --spares 1 --requeue "$PYTHON" model.py forecast
"""
output = play(
    f"""sbatch --nodes=7 two.sbatch; await test -e up-5-0; export HOLDFAST_DIR=holdfast-1
    {FAULT}; touch go
    release_requeued; await job_has_ended; ls done-*""",
    {"two.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
)
print(output)
if "done-spinup" not in output or "Restarts=1" not in output:
    give_up("the job was not requeued after its first stage")
verdict("FINISHED forecast" not in output and "the second stage was refused")
