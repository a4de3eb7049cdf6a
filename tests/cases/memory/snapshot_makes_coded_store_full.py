"""Puts that fit without a snapshot end Full while one is being saved.

Eight ranks are filled to half of their budgets with blocks. The job then replaces each block by one under
a new key, and erases the old one first, so the store never grows. While a snapshot is saved to a slow disk,
those puts end Full, at once and despite retry_for, and go on doing so until the snapshot is done.

Promise: docs/settings.md (writes end Full at four fifths of the budget, and snapshots use the
rest), and docs/snapshots.md (the job carries on meanwhile; a snapshot holds writes for at most 200
ms).
The control saves no snapshot. It needs a C compiler, for the slow disk.
"""

import os
import time

from lab import CONTROL, MiB, run, say, timed
from slow_disk import slow_writes

RANKS, BUDGET_MIB, BLOCKS = 8, 256, 512  # Of 1 MiB, coded 4+4.


def write_share(store, step):
    results = []
    for n in range(store.rank, BLOCKS, RANKS):
        store.erase(f"step{step - 1}/{n}")
        results.append(timed(store.put, f"step{step}/{n}", os.urandom(MiB))[0])
    return results


def write_step(ranks, step):
    for rank in ranks:
        rank.start(write_share, step)
    results = [how for rank in ranks for how in rank.answer()]
    return {how: results.count(how) for how in set(results)}


def scenario(job):
    os.environ["LD_PRELOAD"] = slow_writes(job)
    ranks = job.launch(RANKS, memory=f"{BUDGET_MIB}MiB", retry_for=60)
    del os.environ["LD_PRELOAD"]
    assert (puts := write_step(ranks, 1)) == {"ok": BLOCKS}, puts
    filled = job.status()["memory"]["fullest_rank_ratio"]
    if not CONTROL:
        ranks[0].must(f"saving = store.snapshot('{job.root}/saved')")
        time.sleep(1)
    puts = write_step(ranks, 2)
    say(f"the store filled {filled:.0%} of the budgets; the next step's puts: {puts}")
    if "Full" in puts:
        return (
            f"{puts['Full']} of {BLOCKS} puts ended Full, with data for {filled:.0%} of the budgets"
        )


if __name__ == "__main__":
    run(scenario)
