"""While the job's directory hangs, one rank's crash stops healthy ranks, and their calls never return.

Promise: no call blocks for longer than 2 s, and keys serve again within 30 s of a crash.
Control: the directory works.
"""

import time

from job import CONTROL, run
from outage import Outage

SIZE = 6


def scenario(job):
    outage = Outage(job)
    ranks = job.launch(SIZE, lambda rank: {"prefix": outage.prefix})
    job.until_safe(SIZE)
    if not CONTROL:
        outage.begin("hangs")
    ranks.pop(2).kill()

    left, end = ranks, time.monotonic() + 30
    time.sleep(2)
    while left and time.monotonic() < end:
        for rank in left:
            rank.start("put", "key", b"value")
        got = [rank.answer(max(end - time.monotonic(), 3)) for rank in left]
        left = [rank for rank, version in zip(left, got, strict=True) if type(version) is not int]
    return left and f"30 s after one crash, the puts of {len(left)} ranks give {got}"


run(scenario)
