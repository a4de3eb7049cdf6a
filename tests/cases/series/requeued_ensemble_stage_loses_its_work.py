"""After a requeue, a named ensemble stage does not go on from what it had saved."""

# Needs: slurm.
# The script has no loop, and `serve` closes the forecast's store at the requeue's SIGTERM.
# In the control the script skips the load once that has finished.

from slurm import CONTROL, give_up, play, verdict

LOAD = """
import holdfast
with holdfast.open(retry_for=30) as store:
    if store.rank == 0: store.put("load", b"done")
"""
FORECAST = """
import holdfast, os, time
run = int(os.environ.get("SLURM_RESTART_COUNT", 0))
store = holdfast.attach(retry_for=30)
if os.environ["SLURM_PROCID"] == "0":
    print(f"RUN {run} finds", [key for key in ("load", "forecast") if store.get(key)], flush=True)
    store.put("forecast", b"step 100")
    open(f"forecast-{run}", "w").close()
while run == 0: time.sleep(0.05)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved
{"[ -e forecast-0 ] ||" if CONTROL else ""} holdfast launch --stage load "$PYTHON" load.py
HOLDFAST_RESTORE=$PWD/saved holdfast launch --stage forecast --members 1 "$PYTHON" forecast.py
echo "RUN ${{SLURM_RESTART_COUNT:-0}} EXITED WITH $?"
"""
output = play(
    """sbatch --nodes=3 two.sbatch; await test -e forecast-0; holdfast snapshot --dir holdfast-1
    await grep -q 'RUN 0 finds' slurm-1.out; scontrol requeue 1; release_requeued
    await job_has_ended; ls saved""",
    {"two.sbatch": SCRIPT, "load.py": LOAD, "forecast.py": FORECAST},
    ["KillWait=10"],
    timeout=90,
)
print(output)
if "RUN 0 finds ['load']" not in output or "RUN 1 EXITED" not in output:
    give_up("the script did not run twice")
verdict(
    "RUN 1 finds ['load', 'forecast']" not in output
    and "the forecast did not go on from what it had saved before the requeue"
)
