"""A job ends while a guest is paused and has no rank, and its directory is then disturbed."""

import shutil
import time

from job import CONTROL, together


def end_unseen(job, disturb):
    ranks = job.ranks(4)
    guest = job.process(node="n3")
    guest.must("store = holdfast.attach()")
    guest.pause()
    assert ranks[3]("store.leave()") is None
    assert together(ranks[:3], "store.close()") == [None] * 3
    (shutil.rmtree if CONTROL else disturb)(job.dir)
    guest.resume()
    end = time.time() + 12
    while (got := guest("store.get('step')")) == "Unavailable" and time.time() < end:
        pass
    return got != "Closed" and f"12 s after the job had closed, the guest still got {got}"
