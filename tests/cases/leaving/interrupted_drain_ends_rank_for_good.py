"""After `drain` has timed out, the drained rank fails with Closed, is never restarted, and the
job fails.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, subprocess, time, holdfast
PAUSER = "until [ -e pause -o -e go ]; do sleep .1; done; [ -e go ] || kill -STOP $1; sleep 5; kill -CONT $1"
with holdfast.open(retry_for=20) as store:
    if store.rank == 5: subprocess.Popen(["sh", "-c", PAUSER, "-", str(os.getpid())])
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("go"): store.get("steps"); time.sleep(0.1)
    print("FINISHED", store.rank, flush=True)
"""
pause = "true" if CONTROL else "touch pause"
output = play(
    f"""sbatch --nodes=8 job.sbatch --spares 2 "$PYTHON" rank.py; await test -e ready; sleep 2
    {pause}; sleep 1; holdfast drain --dir holdfast-1 n3 --force --timeout 2 || true; sleep 10; touch go""",
    {"rank.py": RANK},
    timeout=90,
)
print(output)
if "ExitCode" not in output:
    give_up("the job did not end")
verdict("FINISHED 3" not in output and "rank 3's work was never done, though two spares were free")
