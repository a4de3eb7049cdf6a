"""Idle guests that are dropped for lack of places connect again, and so displace the others.

With --control the rank has places for all.
"""

import time

from job import CONTROL, run

LIMIT = 4096 if CONTROL else 512
SOCKETS = """
import os
[entry.stat().st_ino for entry in os.scandir("/proc/self/fd") if "socket" in os.readlink(entry)]
"""


def scenario(job):
    rank = job.process(rank=0, size=1, node="n0")
    rank.must(f"import resource; resource.setrlimit(resource.RLIMIT_NOFILE, ({LIMIT}, {LIMIT}))")
    rank.must("store = holdfast.open()")
    idle, newcomers = job.process(), job.process()
    idle.must("stores = [holdfast.attach() for _ in range(15)]")
    time.sleep(2.5)
    before = set(idle(SOCKETS))
    newcomers.must("stores = [holdfast.attach() for _ in range(15)]")
    time.sleep(1)
    after = set(idle(SOCKETS))
    assert CONTROL or before - after, "no guest was dropped"
    return after - before and f"{len(after - before)} idle guests connected again"


run(scenario)
