"""A job whose node is lost while its rank writes the results, after `close`, completes with 0."""

# Needs: slurm.
# A spare is idle, so the manual's exception (lost nodes that had no spare) does not apply.
# The control cuts the power before the rank has called `close`.

from slurm import CONTROL, give_up, play, verdict

RANK = f"""
import os, pathlib, time, holdfast
first = os.environ["HOLDFAST_RESTARTS"] == "0"
def slow():
    pathlib.Path("ready").touch()
    time.sleep(100 if first else 0)
with holdfast.open(retry_for=20) as store:
    rank = store.rank
    store.add("sum", rank)
    if rank == 3 and {CONTROL}: time.sleep(3), slow()
if rank == 3:
    slow()  # It writes its output.
    print("RESULTS WRITTEN", flush=True)
"""
output = play(
    """sbatch --nodes=7 job.sbatch --spares 1 --lost-after 5 "$PYTHON" rank.py; await test -e ready
    sleep 2; power_off n3; await eval '! squeue -h -t running | grep -q .'""",
    {"rank.py": RANK},
    ["SlurmdTimeout=300"],
    timeout=120,
)
print(output)
if "n3 is lost" not in output or "ExitCode" not in output:
    give_up("the node was not lost, or the job did not end")
verdict(
    "ExitCode=0:0" in output
    and "RESULTS WRITTEN" not in output
    and "the job completed with 0, though rank 3 never finished and a spare was idle"
)
