"""A thin rank's waits beyond 16,384 end Unavailable, though a rank may have 131,072.

A rank waits in one batch for 20,000 keys, which another then puts. On a storer all waits succeed. On a
thin rank 3,616 fail at once, so a program that works breaks when HOLDFAST_STORERS is set.

With --control the rank that waits is a storer.
"""

import time

from job import CONTROL
from thin_job import play

KEYS = "(f'cell/{i}' for i in range(20000))"
WAIT = f"""
got = store.batch([holdfast.Call.wait(key, 0, 30) for key in {KEYS}])
sum(isinstance(each, holdfast.Unavailable) for each in got)
"""


def scenario(job):
    ranks = job.start(retry_for=30)
    waiter = ranks[1 if CONTROL else 2]
    waiter.start(WAIT)
    time.sleep(2)
    ranks[5].must(f"_ = store.put_many((key, b'x') for key in {KEYS})")
    failed = waiter.answer()
    assert isinstance(failed, int), failed
    return failed and f"{failed} of a rank's 20,000 waits ended Unavailable"


play(scenario)
