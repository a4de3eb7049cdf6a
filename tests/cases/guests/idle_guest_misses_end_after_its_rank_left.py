"""A guest never gets `Closed` if its rank left while it was idle, and the job's directory is removed.

The job runs on for a second after the leaving. With --control the directory stays.
"""

import shutil
import time

from job import CONTROL, run, together


def scenario(job):
    ranks = job.ranks(4)
    guest = job.process(node="n3")
    guest.must("store = holdfast.attach()")
    ranks[3].must("store.leave()")
    time.sleep(1)
    assert together(ranks[:3], "store.close()") == [None] * 3
    if not CONTROL:
        shutil.rmtree(job.dir)
    end = time.time() + 5
    while (got := guest("store.get('step')")) == "Unavailable" and time.time() < end:
        pass
    return got != "Closed" and f"5 s after the job had closed, the guest still got {got}"


run(scenario)
