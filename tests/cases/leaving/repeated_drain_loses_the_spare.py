"""A `drain` that is repeated after `launch` has moved the rank makes the spare count as lost."""

# Needs: slurm.
# The restart takes 8 s to reach `open`, so the job still lists the rank on the drained node.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
restarted = os.environ["HOLDFAST_RESTARTS"] != "0"
if restarted: time.sleep(8)
with holdfast.open(retry_for=20) as store:
    rank = store.rank
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while rank == 3 and not restarted: store.add("steps"); time.sleep(0.1)
print("FINISHED", rank, flush=True)
"""
output = play(
    f"""sbatch --nodes=7 job.sbatch --spares 1 "$PYTHON" rank.py; await test -e ready; sleep 4
    holdfast drain --dir holdfast-1 n3; await grep -q 'restarting rank 3 on n6' holdfast-1/launch.out
    {"true" if CONTROL else "holdfast drain --dir holdfast-1 n3"}""",
    {"rank.py": RANK},
    timeout=90,
)
print(output)
if "ExitCode" not in output or output.count("drained 1 rank") != (1 if CONTROL else 2):
    give_up("a drain or the job did not end")
verdict("node n6 is lost" in output and "the healthy spare was taken for lost")
