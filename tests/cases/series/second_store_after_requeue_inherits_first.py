"""After a requeue, a program's second store has the first one's data, though it begins empty in any other run."""

# Needs: slurm.
# The program opens a new store for each phase, and shares ten tasks in it. The job has
# HOLDFAST_SNAPSHOT_EVERY and no HOLDFAST_RESTORE. It is requeued in the first phase; the control is not.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
run = int(os.environ.get("SLURM_RESTART_COUNT", 0))
for phase in range(2):
    with holdfast.open(retry_for=30) as store:
        ledger = store.ledger("tasks", 10)
        for task in ledger: task.finish(b"phase %d" % phase)
        if store.rank == 0:
            print(f"RUN {run} PHASE {phase} has the result of", ledger.result(0).decode(), flush=True)
            open(f"ready-{run}", "w").close()
        while run == 0 and not os.path.exists("go"): time.sleep(0.05)
"""
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_EVERY=1800
exec holdfast launch --requeue "$PYTHON" model.py
"""
REQUEUE = "scontrol requeue 1; release_requeued; await test -e ready-1"
output = play(
    f"""sbatch --nodes=3 my.sbatch; await test -e ready-0; holdfast snapshot --dir holdfast-1
    {"touch go" if CONTROL else REQUEUE}""",
    {"my.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=10"],
    timeout=60,
)
print(output)
if "PHASE 1" not in output:
    give_up("the second phase did not run")
verdict(
    "PHASE 1 has the result of phase 0" in output
    and "the second phase got the first one's data, and ran none of its tasks"
)
