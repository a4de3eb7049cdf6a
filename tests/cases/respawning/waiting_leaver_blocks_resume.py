"""A job whose ranks have all died does not resume if a rank that has left waits for their results."""

import contextlib
import subprocess

from saving import CONTROL, main, until

RANK = f"""
import os, pathlib, sys, time, holdfast
root, first = os.environ["ROOT"], os.environ["HOLDFAST_RESTARTS"] == "0"
store = holdfast.open()
if not first:
    pathlib.Path(root, "results").touch(); sys.exit(store.close())
if store.rank == 5:
    store.leave(); pathlib.Path(root, "left").touch()
    while {not CONTROL} and not os.path.exists(root + "/results"): time.sleep(0.02)
    sys.exit()
while not os.path.exists(root + "/die"): time.sleep(0.02)
os.kill(os.getpid(), 9)
"""


def scenario(place):
    job = place.run(6, RANK, "--respawn", **place.saving(snapshot_every=1800))
    until(lambda: place.has("left"), "rank 5 to leave")
    assert place.tool("snapshot")[0] == 0
    place.touch("die")
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.wait(30 if CONTROL else 10)
    print(job.output())
    return not place.has("results") and "all that held data died, and the job did not resume"


main(scenario)
