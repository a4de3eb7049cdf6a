"""After a requeue, a sweep's next case starts with the data of an earlier case that had failed."""

# Needs: slurm.
# Each case has its own HOLDFAST_SNAPSHOT_DIR, and the script skips those that have ended. The first
# exits with 1, and the second is requeued. In the control the first exits with 0.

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
PROGRAM += f'sys.exit(name == "first" and not {CONTROL})\n'
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
for case in first model third; do
  [ -e $case.ended ] && continue
  HOLDFAST_SNAPSHOT_DIR=$PWD/$case.saved holdfast launch --requeue "$PYTHON" $case.py
  echo $? > $case.ended
done
"""
output = play(
    """export HOLDFAST_SNAPSHOT_EVERY=1800
    sbatch --nodes=3 two.sbatch; await test -e model-0; holdfast snapshot --dir holdfast-1
    requeue_unsaved; release_requeued; await test -e model-1; await job_has_ended""",
    {"two.sbatch": SCRIPT, "model.py": PROGRAM, "first.py": PROGRAM, "third.py": PROGRAM},
    ["KillWait=1"],
    timeout=90,
)
print(output)
if "RUN 1 STAGE third finds" not in output:
    give_up("the third case did not run")
verdict(
    "RUN 1 STAGE third finds None" not in output
    and "the third case loaded the first one's snapshot"
)
