"""After a requeue, a launch that is new takes the interrupted model's data, and the model starts empty."""

# Needs: slurm.
# Each launch has its own HOLDFAST_SNAPSHOT_DIR and program, as the manual asks. The script checks its
# output files after a requeue, before it goes on. The control does so in every run.

from slurm import CONTROL, give_up, play, verdict

PROGRAM = """
import holdfast, os, sys, time
name, run = sys.argv[0][:-3], int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        found = store.get("state")
        print(f"RUN {run} STAGE {name} finds {found and found.value}", flush=True)
        store.put("state", name.encode())
        open(f"{name}-{run}", "w").close()
    while name == "model" and run == 0: time.sleep(0.05)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
if {"true" if CONTROL else '[ "${SLURM_RESTART_COUNT:-0}" -gt 0 ]'}; then
  HOLDFAST_SNAPSHOT_DIR=$PWD/checked holdfast launch --requeue "$PYTHON" check.py
fi
HOLDFAST_SNAPSHOT_DIR=$PWD/saved holdfast launch --requeue "$PYTHON" model.py
"""
output = play(
    """export HOLDFAST_SNAPSHOT_EVERY=1800
    sbatch --nodes=3 two.sbatch; await test -e model-0; holdfast snapshot --dir holdfast-1
    requeue_unsaved; release_requeued; await test -e model-1; await job_has_ended; ls saved""",
    {"two.sbatch": SCRIPT, "model.py": PROGRAM, "check.py": PROGRAM},
    ["KillWait=1"],
    timeout=90,
)
print(output)
if "RUN 1 STAGE model finds" not in output:
    give_up("the model did not run again")
verdict(
    "RUN 1 STAGE model finds b'model'" not in output
    and "the model started empty, though its snapshot is in its own HOLDFAST_SNAPSHOT_DIR"
)
