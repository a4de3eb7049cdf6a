"""A guest that is paused for a second across a long wait's timeout ends Unavailable, though the
value had reached its socket before the timeout.

With --control it is not paused.
"""

import time

from job import CONTROL, run


def scenario(job):
    ranks = job.ranks(3)
    guest = job.guest(retry_for=0)
    guest.start("store.wait('ready', 0, 3) is not None")
    time.sleep(2.5)
    if not CONTROL:
        guest.pause()
    ranks[0]("store.put('ready', b'1')")
    time.sleep(1)
    guest.resume()
    print("the wait gave", got := guest.answer())
    return got is not True and f"the wait ended {got}, though its key was put in time"


run(scenario)
