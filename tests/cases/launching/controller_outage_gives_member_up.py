"""A member that loses a node while Slurm's controller is down is given up, though a spare took
the node's place.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import os, pathlib, time, holdfast
with holdfast.attach(retry_for=20) as store:
    pathlib.Path(f"count-{store.add('count')}").touch()
    while not os.path.exists("go"): time.sleep(0.1)
"""
output = play(
    f"""sbatch --nodes=7 --ntasks-per-node=1 job.sbatch --members 3 --spares 1 --lost-after 5 --requeue "$PYTHON" model.py
    await test -e count-6; sleep 3; {"" if CONTROL else "kill $(cat controller.pid)"}
    power_off n3
    for _ in $(seq 100); do test -e count-8 || grep -q 'giving it up' holdfast-1/launch.out || sleep 1; done
    {"" if CONTROL else "slurmctld -D >>controller.log 2>&1 &"}
    sleep 15; touch go""",
    {"model.py": MODEL},
    ["SlurmdTimeout=300", "MessageTimeout=2"],
)
print(
    "\n".join(
        line for line in output.splitlines() if line.startswith("Exit") or "launch on" in line
    )
)
if "restarting member 1" not in output:
    give_up(output)
verdict("giving it up" in output and "member 1 was given up without ever having failed")
