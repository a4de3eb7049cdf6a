"""After a requeue, a new launch of the same program loads the interrupted stage's snapshot."""

# Needs: slurm.
# The script runs three checks after a requeue, and in the control in every run: with a series of its
# own, with the model's, and with a name. It then has a new argument for a stage that has a name.

from slurm import CONTROL, give_up, play, verdict

PROGRAM = """
import holdfast, os, sys, time
task, run = sys.argv[1], int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        found = store.get("state")
        print(f"RUN {run} {task} finds {found and found.value}", flush=True)
        store.put("state", task.encode())
        open(f"{task}-{run}", "w").close()
    while task == "model" and run == 0: time.sleep(0.05)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
if {"true" if CONTROL else '[ "${SLURM_RESTART_COUNT:-0}" -gt 0 ]'}; then
  HOLDFAST_SNAPSHOT_DIR=$PWD/checked holdfast launch --requeue "$PYTHON" both.py check; echo "EXIT $?"
  HOLDFAST_SNAPSHOT_DIR=$PWD/saved holdfast launch --requeue "$PYTHON" both.py shared; echo "EXIT $?"
  HOLDFAST_SNAPSHOT_DIR=$PWD/saved holdfast launch --requeue --stage named "$PYTHON" both.py named
fi
run=${{SLURM_RESTART_COUNT:-0}}
HOLDFAST_SNAPSHOT_DIR=$PWD/run-$run holdfast launch --requeue --stage inputs "$PYTHON" both.py inputs $run
HOLDFAST_SNAPSHOT_DIR=$PWD/saved holdfast launch --requeue "$PYTHON" both.py model
"""
output = play(
    """export HOLDFAST_SNAPSHOT_EVERY=1800
    sbatch --nodes=3 two.sbatch; await test -e model-0; holdfast snapshot --dir holdfast-1
    requeue_unsaved; release_requeued; await test -e model-1; await job_has_ended""",
    {"two.sbatch": SCRIPT, "both.py": PROGRAM},
    ["KillWait=1"],
    timeout=90,
)
print(output)
for check in ("check", "shared", "named"):
    if f"RUN 1 {check} finds b'model'" in output:
        verdict(f"the launch '{check}' began with the model's keys")
if "RUN 1 model finds b'model'" not in output:
    give_up("the model did not get its own data back")
if "RUN 1 named finds" not in output or "RUN 1 inputs finds b'inputs'" not in output:
    verdict("a stage with a name was refused, or did not get its own data")
refusals = min(output.count("--stage NAME"), output.count("EXIT 1"))
verdict(refusals != (0 if CONTROL else 2) and f"{refusals} launches were refused")
