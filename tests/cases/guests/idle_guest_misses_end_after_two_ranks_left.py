"""An idle guest never gets `Closed` if two ranks leave within 0.6 s, and the job's directory is removed.

The job runs on for 2 s after that. With --control the ranks leave a second apart.
"""

import shutil
import time

from job import CONTROL, run, together


def scenario(job):
    ranks = job.ranks(6)
    guest = job.process(node="n5")
    guest.must("stores = [holdfast.attach() for _ in range(30)]")
    for rank in ranks[:3:-1]:
        rank.must("store.leave()")
        time.sleep(1 if CONTROL else 0.1)
    time.sleep(2)
    assert together(ranks[:4], "store.close()") == [None] * 4
    shutil.rmtree(job.dir)
    time.sleep(1)
    guest.must("tasks = [store.get_async('step') for store in stores]")
    got = [guest(f"tasks[{index}].wait()") for index in range(30)]
    missed = 30 - got.count("Closed")
    return missed and f"{missed} of 30 guests got {set(got) - {'Closed'}} after the job had closed"


run(scenario)
