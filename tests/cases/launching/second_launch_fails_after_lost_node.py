"""After a node was lost in a script's first `launch`, its second never starts."""

# Needs: slurm.
# The second srun waits for the first step's processors; after 300 s `launch` fails. This case gives
# it 40 s, after Slurm has taken the node out of the job. In the control no node is lost.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, socket, sys, time, holdfast
with holdfast.open(retry_for=20) as store:
    print("STAGE", sys.argv[1], "on", socket.gethostname(), flush=True)
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("go"): time.sleep(0.1)
"""
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
for stage in 1 2; do
  holdfast launch --lost-after 3 --spares 1 "$PYTHON" rank.py $stage; echo "EXIT $stage $?"
done
"""
LOSE = "power_off n3; await grep -q 'STAGE 1 on n6' holdfast-1/rank-3.out; await nodes_are down n3"
output = play(
    f"""sbatch --nodes=7 two.sbatch; await test -e ready; sleep 4; {"" if CONTROL else LOSE}
    touch go; await grep -q 'EXIT 1' slurm-1.out
    for second in {{1..40}}; do job_has_ended || sleep 1; done; squeue --steps; cat slurm-1.out; exit""",
    {"rank.py": RANK, "two.sbatch": SCRIPT},
    timeout=120,
)
print(output)
if "EXIT 1 0" not in output:
    give_up("the first stage did not end well")
verdict("STAGE 2" not in output and "the second stage did not start, with six healthy nodes")
