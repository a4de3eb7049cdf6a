"""A restarted rank's writes are acknowledged after the last snapshot's cut, and lost."""

import os

from saving import CONTROL, main
from slow_disk import slow_writes

PROGRAM = """
import glob, holdfast, os, signal, time
root, restarts = os.environ["ROOT"], int(os.environ["HOLDFAST_RESTARTS"])
def written():
    try: return sum(map(os.path.getsize, glob.glob(root + "/saved/*.partial-*/range-*")))
    except OSError: return 0
end = time.time() + 20
while restarts > 0 and written() == 0 and time.time() < end: time.sleep(0.005)  # It takes a moment to start.
with holdfast.open(retry_for=60) as store:
    if restarts == 0:
        for block in range(120): store.put(f"state/{store.rank}/{block}", bytes(1 << 20))
        store.barrier("loaded")
    if store.rank == 4 and restarts == 0:
        time.sleep(2)  # The slowest worker. The others wait in close.
        if %r: os.kill(os.getpid(), signal.SIGKILL)
    if restarts > 0:  # It does its work again, which takes until the save is well under way.
        while store.status()["verdict"] != "safe": pass
        time.sleep(0.2)
        while written() < 50e6 and time.time() < end and not glob.glob(root + "/saved/snapshot-??????"):
            time.sleep(0.005)
    store.put(f"result/{store.rank}", b"done")
    print(f"rank {store.rank}: put acknowledged\\n", end="")
print(f"rank {store.rank}: CLOSED WITHOUT ERROR\\n", end="")
"""


def scenario(place):
    os.environ["LD_PRELOAD"] = slow_writes(place, 134)  # So that the last save outlasts a restart.
    job = place.run(6, PROGRAM % (not CONTROL), "--respawn", **place.saving(memory="2G"))
    code = job.wait(60)
    print(job.output(), "exit code", code, "| snapshots:", place.listing())
    assert job.output().count("put acknowledged") == 6, "the restarted rank came too late"
    values = place.next_run_reads(*[f"result/{rank}" for rank in range(6)], nodes=1)
    print("the next run reads", values)
    if code == 0 and job.output().count("CLOSED WITHOUT ERROR") == 6 and None in values:
        return "every close succeeded, and the last snapshot lacks a put that a rank made before its close"


main(scenario)
