"""After a requeue, a program's second `open` goes back to the old snapshot, and undoes the first."""

# Needs: slurm.
# The script has the manual's settings for a job that saves itself. The program opens the store for
# each phase, and counts its phases there. The control is not requeued.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
run = int(os.environ.get("SLURM_RESTART_COUNT", 0))
for phase in range(2):
    with holdfast.open(retry_for=30) as store:
        if store.rank == 0:
            print(f"RUN {run} PHASE {phase} counts", store.add("phases"), flush=True)
            open(f"ready-{run}", "w").close()
        while run == 0 and not os.path.exists("go"): time.sleep(0.05)
"""
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_RESTORE=$PWD/saved
exec holdfast launch --requeue "$PYTHON" model.py
"""
REQUEUE = "requeue_unsaved; release_requeued; await test -e ready-1"
output = play(
    f"""export HOLDFAST_SNAPSHOT_EVERY=1800
    sbatch --nodes=3 my.sbatch; await test -e ready-0; holdfast snapshot --dir holdfast-1
    {"touch go" if CONTROL else REQUEUE}""",
    {"my.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
    timeout=60,
)
print(output)
counts = [int(line.split()[-1]) for line in output.splitlines() if " counts " in line]
if len(counts) < 2 or "PHASE 1" not in output:
    give_up("the second phase did not run")
verdict(
    counts[-1] != counts[-2] + 1
    and f"the phases counted {counts}: what the first had stored and saved at its close is lost"
)
