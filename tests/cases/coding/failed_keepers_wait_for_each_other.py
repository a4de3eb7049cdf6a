"""Ranks that end after an error all wait for good, though the blocks need only one of them.

Nine nodes keep blocks in a 5+4 code, and are 60% full. Five ranks end with an exception. The
four that stay have no room for whole copies. None of the five ever goes, while `holdfast status`
says that the job survives the loss of three more nodes. So no launcher hears of the failure.

Promise: the manual (after 5 s such a rank waits only while it has a last copy or a council seat).
In the control four ranks fail.
"""

import os
import time

from lab import CONTROL, run, say

NODES = 9
BLOCKS = 100
PATIENCE = 60


def fill(store):
    for n in range(BLOCKS):
        store.put(f"block/{n}", os.urandom(480 << 10))


def count_blocks(store):
    return sum(len(store.get(f"block/{n}").value) == 480 << 10 for n in range(BLOCKS))


def scenario(job):
    ranks = job.launch(NODES, domains=3, memory="16MiB", retry_for=30)
    assert ranks[0](fill) is None
    job.until_safe(NODES)
    failing = ranks[5:] if CONTROL else ranks[4:]
    for rank in failing:
        rank.start("os._exit(store.__exit__(RuntimeError, RuntimeError(), None) or 1)")
    end = time.monotonic() + PATIENCE
    while (ended := sum(rank.process.poll() is not None for rank in failing)) < 4:
        if time.monotonic() > end:
            say(job.tool("status"))
            return f"only {ended} of the {len(failing)} failed ranks have ended"
        time.sleep(0.1)
    time.sleep(3)  # For the one that must stay to go, if it would.
    return ranks[0](count_blocks) != BLOCKS and "the ranks that went took blocks along"


if __name__ == "__main__":
    run(scenario)
