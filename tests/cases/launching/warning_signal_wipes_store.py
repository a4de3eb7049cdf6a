"""Slurm's usual warning signal empties the store of an ensemble, and then its saved snapshots."""

# Needs: slurm.

import sys

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import os, pathlib, signal, time, holdfast
signal.signal(signal.SIGUSR1, lambda *_: pathlib.Path("warned").touch())
with holdfast.attach() as store:
    while not os.path.exists("go"):
        if store.add("steps") == 10: pathlib.Path("ready").touch()
        time.sleep(0.5)
"""
CHECK = """
import glob, holdfast
for path in sorted(glob.glob("saved/snapshot-??????")):
    with holdfast.open_snapshot(path) as saved: print("SNAPSHOT", path, "has it:", "precious" in saved)
"""
by_sbatch = "--sbatch" in sys.argv and not CONTROL
option = "--time=3 --signal=USR1@120" if by_sbatch else ""
trigger = "true" if CONTROL else "await test -e warned" if by_sbatch else "scancel --signal=USR1 1"
output = play(
    f"""export HOLDFAST_SNAPSHOT_DIR=saved HOLDFAST_SNAPSHOT_EVERY=3 HOLDFAST_RETRY_FOR=10
    sbatch --nodes=6 {option} job.sbatch --members 2 "$PYTHON" model.py; await test -e ready
    holdfast put --dir holdfast-1 precious yes; holdfast snapshot --dir holdfast-1; echo PUT DONE
    {trigger}; sleep 15
    echo "GET: $(holdfast get --dir holdfast-1 precious 2>&1)"; touch go; await job_has_ended
    "$PYTHON" check.py""",
    {"model.py": MODEL, "check.py": CHECK},
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("GET", "SNAP", "Exit")) or "138" in line
    )
)
if "PUT DONE" not in output or "GET:" not in output:
    give_up(output)
verdict(
    "no such key" in output
    and "an acknowledged and saved key is gone from the store"
    + ("" if "has it: True" in output else " and from every snapshot")
)
