"""After a requeue, `launch` says that it is resuming, yet its only store opens empty, and the job
exits with 0. The script has two launches with one --stage name, a cold start and a warm one. The
first program meets in HOLDFAST_DIR, and the second passes `dir` to `open`.

Promise: docs/slurm.md (each stage resumes from its own snapshot; in doubt, `launch` fails),
docs/slurm.md. journal/series.md says that such scripts resumed at b9d89b05, and lists this as a
cost of the fix of bug 1850. The opposite order is refused with a message.

It passes if the store has its data, or if the job fails instead. In the control both programs meet
in HOLDFAST_DIR. It needs root and Slurm.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, sys, time
start, directory = sys.argv[1:]
with holdfast.open(dir=directory or None, retry_for=30) as store:
    if store.rank == 0:
        found = (item := store.get("state")) and item.value
        os.write(1, f"the {start} start finds {found}\\n".encode())
        store.put("state", start.encode())
        open(start, "w").close()
    while start == "cold": time.sleep(0.05)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_EVERY=1800
if [ "${{SLURM_RESTART_COUNT:-0}}" = 0 ]; then
  holdfast launch --stage model "$PYTHON" model.py cold ""
else
  holdfast launch --stage model "$PYTHON" model.py warm "{"" if CONTROL else "warm-store"}"
fi
"""
output = play(
    """sbatch --nodes=3 two.sbatch; await test -e cold
    holdfast snapshot --dir holdfast-1 && echo SNAPSHOT TAKEN
    scontrol requeue 1; release_requeued""",
    {"two.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
    timeout=120,
)
print(output)
if "SNAPSHOT TAKEN" not in output or "Restarts=1" not in output:
    give_up("the job was not saved and run again")
has_succeeded = "ExitCode=0:0" in output
if (has_succeeded or CONTROL) and "the warm start finds" not in output:
    give_up("the warm start did not run")
verdict(
    has_succeeded
    and "the warm start finds b'cold'" not in output
    and "the requeued launch started empty, and the job succeeded"
)
