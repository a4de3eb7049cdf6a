"""Ranks that wait in `close` free no chunks after a plain erase, in the ranges that they lead.

With --control they have not called `close`.
"""

import time

from job import CONTROL, run


def scenario(job):
    rank, *others = job.ranks(4)
    for other in [] if CONTROL else others:
        other.start("store.close()")
    rank.must("for n in range(8): store.put_array(f'field/{n}', numpy.ones(1_100_000))")
    rank.must("for n in range(8): store.erase(f'field/{n}')")
    for _ in range(20):
        time.sleep(1)
        if (stored := rank("store.status()['data']['bytes']")) < 1_000_000:
            return None
    return f"after 20 s an empty store holds {stored} bytes"


run(scenario)
