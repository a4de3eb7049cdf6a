"""A Python rank's private store obeys the job's HOLDFAST_RESTORE: it fails to open, or has the job's keys.

The job has the manual's settings, and runs twice. --control leaves HOLDFAST_RESTORE out.
"""

import subprocess
import sys

from place import CONTROL, HOLDFAST, Place

PROGRAM = """
import holdfast, sys
with holdfast.open() as store:
    if store.rank == 0:
        store.put("state", b"the job's")
        try:
            with holdfast.open(dir=sys.argv[1], rank=0, size=1) as scratch:
                print("the private store has", list(scratch.scan()))
        except holdfast.Error as error:
            print("the private store fails:", error)
"""


def scenario(place):
    saved = place.root + "/saved"
    faults = []
    for run in range(2):
        done = subprocess.run(
            [
                HOLDFAST,
                "run",
                "--nodes",
                "3",
                "--",
                sys.executable,
                "-c",
                PROGRAM,
                f"{place.root}/scratch{run}",
            ],
            env=place.env(snapshot_dir=saved, restore="" if CONTROL else saved),
            capture_output=True,
            text=True,
            timeout=30,
        )
        print(done.stdout, done.stderr)
        assert done.returncode == 0 and "the private store" in done.stdout
        if "has []" not in done.stdout:
            faults.append(f"run {run}: {done.stdout.strip()[:80]}")
    return "; ".join(faults)


Place.play(scenario)
