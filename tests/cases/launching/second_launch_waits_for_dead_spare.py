"""After an idle spare has died in a script's first `launch`, its second stands still for 300 s."""

# Needs: slurm.
# Slurm has taken the spare out of the job, so srun starts at once without it, and `launch` waits for
# its report. This case gives it 30 s. In the control the spare lives.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, sys, time, holdfast
with holdfast.open(retry_for=20) as store:
    print("STAGE", sys.argv[1], flush=True)
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("go"): time.sleep(0.1)
"""
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
for stage in 1 2; do holdfast launch --spares 1 "$PYTHON" rank.py $stage; echo "EXIT $stage $? at $SECONDS s"; done
"""
LOSE = "power_off n6; await nodes_are down n6"
output = play(
    f"""sbatch --nodes=7 two.sbatch; await test -e ready; sleep 3; {"" if CONTROL else LOSE}
    touch go; await grep -q 'EXIT 1' slurm-1.out
    for second in {{1..30}}; do job_has_ended || sleep 1; done; squeue --steps; cat slurm-1.out; exit""",
    {"rank.py": RANK, "two.sbatch": SCRIPT},
    timeout=120,
)
print(output)
if "EXIT 1 0" not in output:
    give_up("the first stage did not end well")
verdict("STAGE 2" not in output and "the second stage did not start, with six healthy nodes")
