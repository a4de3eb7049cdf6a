"""`holdfast launch` runs in a directory that another user owns, and obeys that user's files
there.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
with holdfast.open() as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("go"): time.sleep(0.1)
"""
output = play(
    f"""chmod 1777 .; other="setpriv --reuid=61234 --regid=61234 --clear-groups"
    {"" if CONTROL else "$other mkdir holdfast-1"}
    sbatch --nodes=7 job.sbatch --spares 1 "$PYTHON" rank.py; await eval 'test -e ready || job_has_ended'; sleep 4
    $other mkdir holdfast-1/holdfast.drains && $other touch holdfast-1/holdfast.drains/2.drained
    sleep 5; touch go""",
    {"rank.py": RANK},
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("Exit", "mkdir")) or "is lost" in line
    )
)
if "ExitCode" not in output:
    give_up(output)
verdict("node n2 is lost" in output and "another user's file made the job give up a healthy node")
