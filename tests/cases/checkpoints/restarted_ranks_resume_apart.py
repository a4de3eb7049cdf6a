"""Ranks that start with `resume_all` mix two lives in a step, or end with other bits than a calm run,
after some are killed, restarted and paused. With --control there is no fault.
"""

import time

from chained_model import SIZE, start, wrong_ends
from job import CONTROL, run

STEPS = 60


def start_model(rank):
    """The last step waits for the faults to end. ranks_end_apart_after_late_faults strikes there."""
    start(rank, STEPS, ["last step"], "store.wait('calm', timeout=None)")


def scenario(job):
    ranks = job.ranks(SIZE)
    for rank in ranks:
        start_model(rank)
    for victim in () if CONTROL else (0, 3):
        time.sleep(0.7)
        ranks[victim].kill()
        (ranks[victim],) = job.ranks(SIZE, [victim])
        start_model(ranks[victim])
        time.sleep(0.5)
        ranks[victim + 1].pause()
        time.sleep(2)
        ranks[victim + 1].resume()
    job.guest().must("store.put('calm', b''); store.close()")
    return wrong_ends(ranks, STEPS)


run(scenario)
