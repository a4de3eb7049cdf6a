"""Periodic saves stop in silence after a restart during the last save."""

import os
import time

import holdfast
from saving import CONTROL, main, until
from slow_disk import slow_writes

PROGRAM = """
import glob, holdfast, os, signal, time
root, restarts = os.environ["ROOT"], int(os.environ["HOLDFAST_RESTARTS"])
saving = lambda: glob.glob(root + "/saved/*.partial-*")
end = time.time() + 20
while restarts > 0 and not saving() and time.time() < end: time.sleep(0.005)  # It takes a moment to start.
with holdfast.open(retry_for=60) as store:
    if restarts == 0:
        for block in range(80): store.put(f"state/{store.rank}/{block}", bytes(1 << 20))
        store.barrier("loaded")
    if store.rank == 4:  # The slowest worker. The others wait in close.
        time.sleep(3)
        if restarts == 0 and %r:
            while not saving(): time.sleep(0.005)
            while saving(): time.sleep(0.005)
            os.kill(os.getpid(), signal.SIGKILL)  # Between two periodic saves.
        open(root + "/working", "w").close()
        while True: store.add("step"); time.sleep(0.01)
"""


def scenario(place):
    # So that the last save, which reads its blocks back, outlasts a restart.
    os.environ["LD_PRELOAD"] = slow_writes(place, 134, "-DSLOW_READS")
    job = place.run(
        6, PROGRAM % (not CONTROL), "--respawn", **place.saving(memory="2G", snapshot_every=3)
    )
    until(lambda: place.has("working"), "the worker")
    time.sleep(5)
    before = job.output().count(": saved ")
    time.sleep(15)
    saves = job.output().count(": saved ") - before

    def step(store):
        return (item := store.get("step")) and int.from_bytes(item.value, "little")

    print(
        job.output()[-900:],
        f"{saves} saves in 15 s | the job is at step",
        step(holdfast.attach(place.dir)),
        "| its newest snapshot at",
        step(holdfast.open_snapshot(place.saved)),
    )
    if saves == 0:
        return "the job runs on, is to save every 3 s, and neither saves nor logs a failure"


main(scenario)
