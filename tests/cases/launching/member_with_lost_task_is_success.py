"""A member that has lost a task with its node counts as done."""

# Needs: slurm.

import sys

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import os, pathlib, socket, time, holdfast
member, task = os.environ["HOLDFAST_MEMBER"], os.environ["SLURM_PROCID"]
with holdfast.attach(timeout=60, retry_for=30) as store:
    if store.add("ready") == 6: pathlib.Path("ready").touch()
    # Member 1's task on n3 takes longer than its task on n2.
    while (member != "1" or task == "1" or {CONTROL}) and not os.path.exists("go"): time.sleep(0.1)
    print("FINISHED member", member, "task", task, flush=True)
"""
fault = "power_off n3" if "--power-off" in sys.argv else "reboot n3"
output = play(
    f"""sbatch --nodes=7 job.sbatch --members 3 --spares 1 "$PYTHON" model.py; await test -e ready; sleep 4
    {fault}; await grep -q 'n3 is lost' holdfast-1/launch.out; sleep 8; touch go""",
    {"model.py": MODEL},
    [] if "--power-off" in sys.argv else ["SlurmdTimeout=300"],
    timeout=120,
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("Exit", "FIN", "TIMED", "srun")) or "launch on" in line
    )
)
if "n3 is lost; restarting" not in output or "ExitCode" not in output:
    give_up(output)
verdict(
    "ExitCode=0:0" in output
    and "FINISHED member 1 task 1" not in output
    and "member 1 lost a task, was not restarted, and the job completed"
)
