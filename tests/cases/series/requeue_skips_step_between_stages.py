"""After a requeue, a stage that carries on from the series misses what an `srun` step saved there."""

# Needs: slurm.
# The control is not requeued.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, sys
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        print(sys.argv[1], "finds", [key for key in ("spinup", "observations") if store.get(key)], flush=True)
        store.put(sys.argv[1], b"done")
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_RESTORE=$PWD/saved
[ -n "$SLURM_RESTART_COUNT" ] || {"true" if CONTROL else "{ touch started; sleep 100; }"}
holdfast launch --stage spinup "$PYTHON" model.py spinup
HOLDFAST_DIR=$PWD/meet srun "$PYTHON" model.py observations
holdfast launch --stage forecast "$PYTHON" model.py forecast
"""
REQUEUE = "; await test -e started; scontrol requeue 1; release_requeued"
output = play(
    "sbatch --nodes=5 three.sbatch" + ("" if CONTROL else REQUEUE),
    {"three.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
)
print(output)
if "observations finds ['spinup']" not in output or "forecast finds" not in output:
    give_up("the steps did not all run")
verdict(
    "forecast finds ['spinup', 'observations']" not in output
    and "the forecast started from an older snapshot than the series' newest"
)
