"""Each cycle ends with a barrier, after which rank 0 erases the cycle's prefix. With no failure, a
rank that has arrived, and is in the others' list, gets neither that list nor an error.

In the control rank 0 erases the cycle before.
"""

# Needs: cores.

import os

from job import CONTROL, run, together

CYCLES = """
def cycles(first):
    for cycle in range(first, first + 100):
        try:
            lists[cycle] = store.barrier(f"cycle/{cycle}/done", timeout=8)
        except holdfast.Lost:
            pass
        except holdfast.Timeout:
            return cycle
        if store.rank == 0:
            store.erase_prefix(f"cycle/{cycle - behind}/").wait()
"""


def scenario(job):
    ranks = job.ranks(8)
    core = min(os.sched_getaffinity(0))
    for rank in ranks:
        rank.must(f"lists, behind = {{}}, {int(CONTROL)}" + CYCLES)
        rank.pin({core})
    for rank in ranks[4:]:
        rank("os.nice(10)")
    for first in range(0, 3000, 100):
        stuck = together(ranks, f"cycles({first})")
        if stuck != [None] * len(ranks):
            print("each rank's barrier that did not open in 8 s:", stuck)
            cycle = min(each for each in stuck if each is not None)
            passed = ranks[0](f"lists[{cycle}]")
            return f"rank {stuck.index(cycle)} hangs in barrier {cycle}, which opened for {passed}"
    return None


run(scenario)
