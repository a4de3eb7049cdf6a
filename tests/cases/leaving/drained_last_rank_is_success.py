"""Draining the node of the last rank at work ends the job as COMPLETED, with that rank's work
undone.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = f"""
import os, pathlib, time, holdfast
with holdfast.open(retry_for=20) as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while (store.rank == 3 or {CONTROL}) and not os.path.exists("go"): store.add("steps"); time.sleep(0.1)
    print("FINISHED", store.rank, flush=True)
"""
output = play(
    """sbatch --nodes=7 job.sbatch --spares 1 "$PYTHON" rank.py; await test -e ready; sleep 5
    holdfast drain --dir holdfast-1 n3 || true; sleep 8; touch go""",
    {"rank.py": RANK},
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("Exit", "FIN", "drained")) or "is lost" in line
    )
)
if (
    "node n3 is lost" not in output
    and "leaving without close: node n3" not in output
    or "ExitCode" not in output
):
    give_up(output)
verdict(
    "ExitCode=0:0" in output
    and "FINISHED 3" not in output
    and "the job completed without rank 3's work"
)
