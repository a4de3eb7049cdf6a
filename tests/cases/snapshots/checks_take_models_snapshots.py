"""After two requeues a named stage loses a run's snapshots to a stage that ran ahead of it."""

# Needs: slurm.
# The model names its store's directory itself. A check, which saves nothing, runs ahead of it after
# each requeue. Both have --stage. In the control the check runs in the first run too.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, sys, time, glob
name, run = sys.argv[1], int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(dir=f"store-{run}" if name == "model" else None, retry_for=30) as store:
    if store.rank == 0:
        found = store.get("state")
        print(f"RUN {run} STAGE {name} finds {found and found.value}", flush=True)
        store.put("state", f"{name} {run}".encode())
        if name == "model": time.sleep(3)
        open(f"{name}-{run}", "w").close()
    while name == "model" and run < 2: time.sleep(0.05)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
if (( ${{SLURM_RESTART_COUNT:-0}} >= {0 if CONTROL else 1} )); then
  holdfast launch --stage check "$PYTHON" model.py check
fi
HOLDFAST_SNAPSHOT_EVERY=1 holdfast launch --stage model "$PYTHON" model.py model
"""
output = play(
    """sbatch --nodes=3 two.sbatch
    for run in 0 1; do await test -e model-$run; scontrol requeue 1; release_requeued; done
    await test -e model-2""",
    {"two.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
)
print(output)
if "RUN 1 STAGE model finds b'model 0'" not in output or "RUN 2 STAGE model" not in output:
    give_up("the model did not run three times")
verdict("RUN 2 STAGE model finds b'model 1'" not in output and "the second run's work is lost")
