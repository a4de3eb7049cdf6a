"""A ledger's handle is idle through a `recover --reset-lost`. The ledger is then erased and made again,
and the old handle claims and finishes the new one's task.

Promise: ensemble.h: "Once a ledger is erased, its handles' claims and reads are LOST".

With --control there is no reset.
"""

from job import CONTROL, run
from losing import lose_and_reset


def scenario(job):
    ranks, worker = job.ranks(8, copies=3), job.guest()
    worker.must("old = store.ledger('work/tasks', 1)")
    if not CONTROL:
        lose_and_reset(job, ranks, job.holders("key"))
    worker.must("_ = store.erase_prefix('work/').wait(); new = store.ledger('work/tasks', 1)")
    got = worker("[task.finish(b'old') for task in old]")
    assert got in ([True], "Lost"), got
    return got == [True] and "the old handle finished the new ledger's task"


run(scenario)
