"""Ranks that are children of multiprocessing have returned, and wait for the others to close. A SIGTERM
handler calls `sys.exit(0)`. They exit with 0 at once, hand nothing over, and acknowledged keys are gone.

Promise: holdfast.h (after an interruption a rank goes on leaving, and a process that exits with the
store open hands its copies over).
With --control the same ranks are not children. They serve on, and all keys can be read.
"""

import os
import signal
import time
from pathlib import Path

from saving import CONTROL, HOLDFAST, main, until

RANK = f"""
import holdfast, multiprocessing, os, pathlib, signal, sys
os.chdir(os.environ["ROOT"])
def work():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    store = holdfast.open()
    store.put(f"key{{store.rank}}", b"kept")
    pathlib.Path(f"pid-{{os.getpid()}}").touch()
if {CONTROL}:
    work()
else:
    child = multiprocessing.get_context("fork").Process(target=work)
    child.start()
    child.join()
    sys.exit(child.exitcode)
"""


def scenario(place):
    place.rank(0, 6, [HOLDFAST, "serve"])
    ranks = [place.rank(rank, 6, place.python(RANK), retry_for=60) for rank in range(1, 6)]
    until(lambda: len([*Path(place.root).glob("pid-*")]) == 5, "the puts")
    time.sleep(2)
    for path in Path(place.root).glob("pid-*"):
        os.kill(int(path.name[4:]), signal.SIGTERM)
    time.sleep(2)
    got = [place.tool("get", f"key{rank}", retry_for=4) for rank in range(1, 6)]
    print(f"exit codes {[rank.poll() for rank in ranks]}; gets {set(got)}")
    return set(got) != {(0, "kept")} and "the ranks took their copies along"


main(scenario)
