"""A barrier leaves out live thin ranks whose node's storers have just died, or have paused.

They are on their way to another node, and arrive a moment later. Once a node's thin ranks have died
with it, only one barrier may wait for them. With --control only one of the two storers fails.
"""

import time

from job import CONTROL, together
from thin_job import ALL, expect, play

STORERS, THIN = [5] if CONTROL else [5, 6], [7, 8, 9]


def meet(ranks, name, numbers):
    return together([ranks[each] for each in numbers], f"store.barrier({name!r}, 30)")


def scenario(job):
    for fault in "kill", "pause":
        ranks = job.start(retry_for=30)
        others = [rank for rank in ALL if rank not in STORERS + THIN]
        for rank in others:
            ranks[rank].start("store.barrier('late', 30)")
        for rank in STORERS:
            getattr(ranks[rank], fault)()
        wanted = sorted(others + THIN)
        expect(f"the barrier after a {fault}", meet(ranks, "late", THIN), [wanted] * len(THIN))
        job.kill_all()

    ranks = job.start(retry_for=30)
    for rank in STORERS + THIN:
        ranks[rank].kill()
    expect("the barrier without them", meet(ranks, "first", others), [others] * len(others))
    began = time.monotonic()
    meet(ranks, "second", others)
    took = time.monotonic() - began
    return took > 2.5 and f"the second barrier took {took:.1f} s"


play(scenario)
