"""Bug 32 is back if the drain takes 30 s: the job is COMPLETED, with the drained rank's work
undone.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, subprocess, time, holdfast
PAUSER = "until [ -e pause -o -e go ]; do sleep .1; done; [ -e go ] || kill -STOP $1; until [ -e go ]; do sleep .1; done; kill -CONT $1"
if os.path.exists("ready"): time.sleep(3)  # A restart takes a moment to reach `open`.
with holdfast.open(retry_for=20) as store:
    if store.rank == 5: subprocess.Popen(["sh", "-c", PAUSER, "-", str(os.getpid())])
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while store.rank == 3 and not os.path.exists("go"): store.add("steps"); time.sleep(0.1)
    print("FINISHED", store.rank, flush=True)
"""
pause = "true" if CONTROL else "touch pause"
output = play(
    f"""sbatch --nodes=8 job.sbatch --spares 2 "$PYTHON" rank.py; await test -e ready; sleep 3
    {pause}; sleep 1; holdfast drain --dir holdfast-1 n3 --force || true; sleep 6
    touch go""",
    {"rank.py": RANK},
    timeout=90,
)
print(output)
if "ExitCode" not in output:
    give_up("the job did not end")
verdict(
    "ExitCode=0:0" in output
    and "FINISHED 3" not in output
    and "the job completed without rank 3's work"
)
