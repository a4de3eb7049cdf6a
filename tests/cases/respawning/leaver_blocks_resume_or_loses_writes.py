"""A job does not resume beside ranks that have left and wait, or passes without their lost writes."""

# Rank 0 leaves before the snapshot and rank 5 after it, and both wait for the job to resume. So
# only rank 5 must run again, and the job must fail if the store has closed by then. The store dies
# twice, and the program has options of its own. In the control nobody dies.

import contextlib
import shutil
import subprocess
from pathlib import Path

from saving import CONTROL, main, until

RANK = """
import os, pathlib, sys, time, holdfast
flags, restarts = pathlib.Path(os.environ["ROOT"], "flags"), int(os.environ["HOLDFAST_RESTARTS"])
def wait(*names):
    while not any((flags / name).exists() for name in names): time.sleep(0.02)
store = holdfast.open(copies=3, retry_for=30)
rank = store.rank
(flags / f"open.{rank}.{restarts}").touch()
if rank in (0, 5):
    if rank == 5: wait("saved")
    store.put(f"work/{rank}", b"done"); store.leave(); (flags / f"left.{rank}").touch()
    wait("end"); sys.exit()
wait(f"die.{restarts}", "finish")
if not (flags / "finish").exists(): os.kill(os.getpid(), 9)
while not (flags / "closes").exists() and not (store.get("work/0") and store.get("work/5")):
    (flags / "end").touch(); time.sleep(0.1)
store.close(); (flags / "end").touch()
"""


def play(place, closes_first):
    flags = Path(place.root, "flags")
    for folder in (flags, place.saved):
        shutil.rmtree(folder, ignore_errors=True)
    flags.mkdir()
    job = place.run(8, RANK, "--respawn", **place.saving(snapshot_every=1800))
    until((flags / "left.0").exists, "rank 0 to leave")
    assert place.tool("snapshot")[0] == 0
    (flags / "saved").touch()
    until((flags / "left.5").exists, "rank 5 to leave")
    with contextlib.suppress(AssertionError, subprocess.TimeoutExpired):
        for life in range(0 if CONTROL else 2):
            (flags / f"die.{life}").touch()
            until(lambda n=life + 1: len(list(flags.glob(f"open.*.{n}"))) == 6, "the resume", 20)
        if closes_first:
            (flags / "closes").touch()
        (flags / "finish").touch()
        job.wait(40)
    print(job.output())
    return job.poll(), [len(list(flags.glob(f"open.{rank}.*"))) for rank in (0, 5)]


def scenario(place):
    for closes_first, right in ((False, (0, [1, 2])), (True, (1, [1, 1]))):
        found = play(place, closes_first)
        if found != ((0, [1, 1]) if CONTROL else right):
            return f"the exit code and the leavers' runs were {found}, not {right}"


main(scenario)
