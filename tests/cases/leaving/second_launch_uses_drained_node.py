"""A script's second `launch` puts ranks on the node that was drained during its first."""

# Needs: slurm.
# The control drains nothing, and looks at the spare instead.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, socket, sys, time, holdfast
with holdfast.open(retry_for=20) as store:
    print("STAGE", sys.argv[1], "on", socket.gethostname(), flush=True)
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("go"): store.get("x"); time.sleep(0.1)
"""
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
for stage in 1 2; do holdfast launch --spares 1 "$PYTHON" rank.py $stage; echo "EXIT $stage $?"; done
"""
DRAIN = "holdfast drain --dir holdfast-1 n3; await grep -q 'STAGE 1 on n6' holdfast-1/rank-3.out"
output = play(
    f"""sbatch --nodes=7 two.sbatch; await test -e ready; sleep 4; {"" if CONTROL else DRAIN}
    touch go""",
    {"rank.py": RANK, "two.sbatch": SCRIPT},
    timeout=90,
)
print(output)
if "EXIT 2" not in output:
    give_up("the second stage did not end")
verdict(
    f"STAGE 2 on {'n6' if CONTROL else 'n3'}" in output
    and "after `drain` said that n3 can be switched off, the same run put a rank and copies on it"
)
