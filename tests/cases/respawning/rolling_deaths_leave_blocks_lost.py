"""If all ranks of a coded job die in turn, and are restarted, the job is LOST and never resumes.

Twelve servers under `run --respawn` hold 1,200 blocks, and have saved a snapshot. They die in pairs,
all within a second. Each restart is given its ranges' heads at once, as those are small, but few blocks
are rewritten in time. So most blocks are lost and no range is. The launcher takes the store for sound,
and the job stays LOST until an operator comes. With whole copies this was
tests/cases/respawning/rolling_deaths_stay_lost.py.

Promise: docs/snapshots.md, "If all ranks die and are restarted, the job resumes from its newest
snapshot".
Control: all die at once. The job resumes.
Needs: 3 GB of memory.
"""

import os
import time

from rolling import start_saved_job
from saving import CONTROL, main

BLOCKS = 1200


def unreadable(place):
    import holdfast

    try:
        with holdfast.attach(dir=place.dir, timeout=2) as store:
            keys = [f"block/{index}" for index in range(0, BLOCKS, 20)]
            return sum(not isinstance(got, holdfast.Item) for got in store.get_many(keys))
    except holdfast.Error:
        return BLOCKS // 20


def scenario(place):
    job, pids = start_saved_job(place, 12, BLOCKS)
    for first in range(0, 12, 2):
        os.kill(pids[first], 9), os.kill(pids[first + 1], 9)
        time.sleep(0 if CONTROL else 0.15)
    end = time.time() + 40
    while (missing := unreadable(place)) and time.time() < end:
        time.sleep(1)
    status = place.tool("status")[1]
    print(job.output()[-600:], status, sep="\n")
    assert not missing or "no majority" not in status, "the deaths took the council"
    return missing and f"40 s after all ranks died: {status.splitlines()[0]}"


main(scenario)
