"""A thin rank that has yet to open is left out of a barrier if one storer of its node fails.

Rank 2 is thin, and still reads its input while the others wait in a barrier. Rank 0, one of the two
storers of its node, is killed (or, with --pause, paused). 3 s later the barrier opens without rank 2,
which is healthy, and opens well within HOLDFAST_TIMEOUT. Its node still has a storer.

With --control no storer fails.
"""

import sys
import time

from job import CONTROL, opened
from thin_job import ALL, play

LATE = 2


def scenario(job):
    ranks = {r: job.rank(r) for r in ALL if r != LATE}
    opened(ranks.values())
    if not CONTROL:
        ranks.pop(0).pause() if "--pause" in sys.argv else ranks.pop(0).kill()
    for rank in ranks.values():
        rank.start("store.barrier('start', 30)")
    time.sleep(8)
    (late,) = opened([job.rank(LATE)])
    arrived = late("store.barrier('start', 30)")
    assert isinstance(arrived, list), arrived
    return LATE not in arrived and f"the barrier has opened without rank {LATE}, for {arrived}"


play(scenario)
