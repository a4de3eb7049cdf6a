"""A `drain` that returns after `launch` has moved the rank makes the healthy spare count as lost."""

# Needs: slurm.
# Another rank is paused for a few seconds, so the drain waits for copies while the drained rank is
# already restarting on the spare. That program takes 8 s to reach `open`. The control has no pause.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, subprocess, time, holdfast
PAUSER = "until [ -e pause -o -e go ]; do sleep .1; done; [ -e go ] || kill -STOP $1; until [ -e go ]; do sleep .1; done; kill -CONT $1"
restarted = os.environ["HOLDFAST_RESTARTS"] != "0"
if restarted: time.sleep(8)  # It loads its libraries and its input.
with holdfast.open(retry_for=20) as store:
    rank = store.rank
    if rank == 5: subprocess.Popen(["sh", "-c", PAUSER, "-", str(os.getpid())])
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while rank == 3 and not restarted: store.add("steps"); time.sleep(0.1)
if rank == 3: time.sleep(5)  # It writes its output.
print("FINISHED", rank, flush=True)
"""
output = play(
    f"""sbatch --nodes=7 job.sbatch --spares 1 "$PYTHON" rank.py; await test -e ready; sleep 4
    {"true" if CONTROL else "touch pause"}; sleep 1; holdfast drain --dir holdfast-1 n3 --force &
    await grep -q 'restarting rank 3 on n6' holdfast-1/launch.out; touch go; wait $!""",
    {"rank.py": RANK},
    timeout=90,
)
print(output)
if "ExitCode" not in output or "drained 1 rank" not in output:
    give_up("the drain or the job did not end")
verdict(
    "node n6 is lost" in output
    and "the healthy spare was taken for lost"
    + ("" if "FINISHED 3" in output else ", and the job ended without rank 3's work")
    + (", with exit code 0" if "ExitCode=0:0" in output else "")
)
