"""A ledger that e3f1ec6 retired hands its tasks out again, once a reset has taken its two keys.

Its snapshot is restored, and eleven of twelve nodes are lost. That is done with each of four nodes as
the survivor, so that some keep neither key. Opening it may be Lost. In the control two nodes are lost.
"""

import shutil

from job import CONTROL, run
from losing import lose_and_reset

SAMPLE = "tests/users/ensemble-format-1.tar.xz"


def scenario(job):
    shutil.unpack_archive(SAMPLE, job.root)
    ends = []
    for survivor in range(0, 12, 3):
        job.dir = f"{job.root}/{survivor}"
        ranks = job.ranks(12, copies=3, restore=job.root + "/sample")
        others = [rank for rank in range(12) if rank != survivor]
        lose_and_reset(job, ranks, others[:2] if CONTROL else others)
        ends.append(ranks[survivor]("sum(task.finish() for task in store.ledger('retired', 10))"))
        job.kill_all()
    print("tasks that were finished again:", ends)
    allowed = {0} if CONTROL else {0, "Lost"}
    return not set(ends) <= allowed and "a retired ledger had tasks finished again"


run(scenario)
