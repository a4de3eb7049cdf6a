"""A guest whose rank had left ends `Unavailable` for good if the finished job's directory is removed.

It is paused, and so finds no other rank, between that leaving and the job's end.
With --control the directory stays.
"""

import shutil
import time

from job import CONTROL, run, together


def scenario(job):
    ranks = job.ranks(4)
    guest = job.process(node="n3")
    guest.must("store = holdfast.attach()")
    guest.pause()
    assert ranks[3]("store.leave()") is None
    assert together(ranks[:3], "store.close()") == [None] * 3
    if not CONTROL:
        shutil.rmtree(job.dir)
    guest.resume()
    end = time.time() + 12
    while (got := guest("store.get('step')")) == "Unavailable" and time.time() < end:
        pass
    return got != "Closed" and f"12 s after the job had closed, the guest still got {got}"


run(scenario)
