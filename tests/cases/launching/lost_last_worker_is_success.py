"""The job completes without the last worker, whose spare comes too late."""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = f"""
import os, pathlib, time, holdfast
time.sleep(3)  # It loads its libraries and its input.
with holdfast.open(retry_for=20) as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while (store.rank == 3 or {CONTROL}) and not os.path.exists("go"): store.add("steps"); time.sleep(0.1)
    print("FINISHED", store.rank, flush=True)
"""
output = play(
    """sbatch --nodes=7 job.sbatch --spares 1 "$PYTHON" rank.py; await test -e ready; sleep 5
    power_off n3; await grep -q 'n3 is lost' holdfast-1/launch.out; sleep 5; touch go
    await eval '! squeue -h -t running | grep -q .'""",
    {"rank.py": RANK},
    ["SlurmdTimeout=300"],
    timeout=120,
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("Exit", "FIN", "TIMED", "holdfast:"))
    )
)
if "n3 is lost" not in output or "ExitCode" not in output:
    give_up(output)
verdict(
    "ExitCode=0:0" in output
    and "FINISHED 3" not in output
    and "the job completed without rank 3's work"
)
