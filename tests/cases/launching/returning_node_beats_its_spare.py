"""A lost node that returns shuts its spare's rank out, and is then killed."""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, socket, time, holdfast
time.sleep(5)  # It loads its libraries and its input.
with holdfast.open(retry_for=60) as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("go"): store.add("steps"); time.sleep(0.1)
if store.rank == 3: time.sleep(5)  # It writes its output.
print("FINISHED", store.rank, "on", socket.gethostname(), flush=True)
"""
output = play(
    f"""sbatch --nodes=7 job.sbatch --spares 1 --lost-after 5 "$PYTHON" rank.py; await test -e ready; sleep 3
    ip link set n3 down; await grep -q 'restarting rank 3' holdfast-1/launch.out
    sleep {10 if CONTROL else 0}; ip link set n3 up; sleep 12; touch go""",
    {"rank.py": RANK},
    ["SlurmdTimeout=300"],
    timeout=100,
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("Exit", "FIN", "TIMED", "holdfast"))
    )
)
if "restarting rank 3 on n6" not in output or "ExitCode" not in output:
    give_up(output)
verdict(
    "is already running" in output
    and "FINISHED 3" not in output
    and "rank 3 never finished: the spare's was refused, and the old one was killed unawaited"
)
