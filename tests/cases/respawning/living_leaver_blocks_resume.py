"""A job never resumes from its snapshot if a rank that has left the store runs on for long."""

from saving import CONTROL, main, until

RANK = f"""
import os, pathlib, sys, time, holdfast
root, first = os.environ["ROOT"], os.environ["HOLDFAST_RESTARTS"] == "0"
store = holdfast.open(timeout=3)
if not first:
    print("RESUMED", flush=True); sys.exit(store.close())
if store.rank == 5:
    store.leave(); pathlib.Path(root, "left").touch()
    time.sleep({0 if CONTROL else 15}); sys.exit()  # Work that needs no store.
while not os.path.exists(root + "/die"): time.sleep(0.02)
os.kill(os.getpid(), 9)
"""


def scenario(place):
    job = place.run(6, RANK, "--respawn", **place.saving(snapshot_every=1800))
    until(lambda: place.has("left"), "rank 5 to leave")
    assert place.tool("snapshot")[0] == 0
    place.touch("die")
    code = job.wait(60)
    print(job.output(), "exit code", code)
    return "RESUMED" not in job.output() and "all that held data died, and the job did not resume"


main(scenario)
