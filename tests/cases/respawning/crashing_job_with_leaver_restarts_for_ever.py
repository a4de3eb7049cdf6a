"""A job that crashes in every life is restarted for ever if rank 0 leaves and works on for a while."""

# The rule: a rank "is given up at its fourth failure with under ten minutes between them".
# Rank 0 leaves and works for longer than the timeout of open. In the control it ends sooner.

import time
from pathlib import Path

from saving import CONTROL, main, until

RANK = f"""
import os, pathlib, sys, time, holdfast
root = os.environ["ROOT"]
store = holdfast.open(timeout=2 if os.path.exists(root + "/go") else 60, retry_for=10)
if store.rank == 0:
    pathlib.Path(root, "open").touch()
    while not os.path.exists(root + "/go"): time.sleep(0.02)
    store.leave(); pathlib.Path(root, "left").write_text(str(time.time()))
    time.sleep({1.2 if CONTROL else 3}); sys.exit()  # Work that needs no store.
began, left = time.time(), pathlib.Path(root, "left")
while not left.exists() or left.stat().st_mtime < began - 1: time.sleep(0.02)
with open(f"{{root}}/crashes{{store.rank}}", "a") as log: log.write("x")
os._exit(9)  # The model's bug, which every life runs into.
"""


def scenario(place):
    def crashes():
        return min((len(f.read_text()) for f in Path(place.root).glob("crashes*")), default=0)

    job = place.run(6, RANK, "--respawn", **place.saving(snapshot_every=1800))
    until(lambda: place.has("open"), "the job to start")
    assert place.tool("snapshot")[0] == 0
    place.touch("go")
    began = time.time()
    while job.poll() is None and crashes() < 5 and time.time() < began + 60:
        time.sleep(0.1)
    print(job.output(), "exit code", job.poll())
    assert crashes() > 0, job.output()
    return crashes() > 4 and f"each rank has crashed {crashes()} times, and the job goes on"


main(scenario)
