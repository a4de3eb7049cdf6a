"""A guest's calls end `Unavailable` for ever, not `Closed`, if the finished job's directory is removed.

A monitor that polls, and repeats after `Unavailable` as the manual says, never ends. The job
closes in good order while the guest is connected, and its script then cleans up. With --control
the directory stays.
"""

import shutil
import time

from job import CONTROL, run, together


def scenario(job):
    ranks = job.ranks(3)
    guest = job.guest(retry_for=0)
    assert guest("store.put('step', b'1')") > 0
    assert together(ranks, "store.close()") == [None] * 3
    if not CONTROL:
        shutil.rmtree(job.dir)
    end = time.time() + 20
    while (got := guest("store.get('step')")) == "Unavailable" and time.time() < end:
        pass
    return got != "Closed" and f"20 s after the job had closed, the guest still got {got}"


run(scenario)
