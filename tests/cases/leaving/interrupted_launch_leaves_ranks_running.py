"""SIGINT ends `launch` but not its ranks, so the script's next `launch` is refused."""

# Needs: slurm.
# SIGINT is what the log now recommends for ending `launch`. In the control stage 1 ends by itself.

from slurm import CONTROL, give_up, play, verdict

RANK = f"""
import sys, time, holdfast
with holdfast.open(retry_for=20) as store:
    print("STAGE", sys.argv[1], flush=True)
    if sys.argv[1] == "1" and not {CONTROL}: time.sleep(100)
"""
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
timeout --signal=INT 8 holdfast launch "$PYTHON" rank.py 1; echo "EXIT 1 $?"; sleep 15
holdfast launch "$PYTHON" rank.py 2; echo "EXIT 2 $?"
"""
output = play("sbatch --nodes=5 two.sbatch", {"rank.py": RANK, "two.sbatch": SCRIPT}, timeout=70)
print(output)
if "STAGE 1" not in output or "EXIT 2" not in output:
    give_up("the first stage did not start, or the second did not end")
verdict("still runs" in output and "15 s after `launch` had ended, its ranks and store still ran")
