"""A model of one part is paused in a large put, while a reset takes some of its chunks. The put
notices that, discards its step, and ends OK.

In the control the put begins after the reset.
"""

import time

from job import CONTROL, run, together
from losing import lose_and_reset
from place import until

MODELS = 8  # So that the reset spares the record of some.


def scenario(job):
    ranks, dead = job.ranks(8, copies=4), job.holders("key")
    watched = next(rank for number, rank in enumerate(ranks) if number not in dead)
    if CONTROL:
        lose_and_reset(job, ranks, dead)
    models = [job.guest() for _ in range(MODELS)]
    for number, model in enumerate(models):
        model.must(f"saved = store.checkpoints('model/{number}'); saved.resume_alone()")
        model.must("saved.put(1, 0, numpy.ones(5))")
        before = watched.mib()
        model.start("saved.put(2, 0, numpy.ones(12 << 20))")
        until(lambda: watched.mib() > before + 12 or model.done(), "some chunks")  # noqa: B023
        model.pause()
        time.sleep(0.2)
    if not CONTROL:
        lose_and_reset(job, ranks, dead)
    woken = [model for model in models if not model.done()]
    for model in woken:
        model.resume()
    ends = [model.answer() or "OK" for model in woken]
    found = list(zip(ends, together(woken, "saved.latest()")))
    print("each put of step 2, and the latest step after it:", found)
    if any(end == "OK" and step != 2 for end, step in found):
        return "a put that ended OK after the reset has saved nothing"
    return None


run(scenario)
