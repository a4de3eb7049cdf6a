"""Blocks that are overwritten while a snapshot is saved take every rank far past its budget.

Eight ranks are filled to 75% of their budgets with blocks. A snapshot begins on a disk that is slow, and
the job overwrites each block once. The keepers hold the old and the new fragments of all of them.

Promise: docs/settings.md (only the repair of an unavailable range exceeds the budget), and
docs/settings.md (the last fifth of the budget is for calls under way, snapshots and repair).
The control saves no snapshot. It needs a C compiler, for the slow disk.
"""

import os
import time

from lab import CONTROL, MiB, run, say, timed
from slow_disk import slow_writes

RANKS, BUDGET_MIB, BLOCKS = 8, 512, 384  # Of 4 MiB, coded 4+4.


def write_share(store):
    value = os.urandom(4 * MiB)
    return [
        timed(store.put, f"block/{n}", n.to_bytes(8, "little") + value[8:])[0]
        for n in range(store.rank, BLOCKS, RANKS)
    ]


def write_all(job, ranks):
    """Gives the puts' results, and what `status` then says of memory."""
    for rank in ranks:
        rank.start(write_share)
    results = [how for rank in ranks for how in rank.answer()]
    time.sleep(2)
    return {how: results.count(how) for how in set(results)}, job.status()["memory"]


def scenario(job):
    os.environ["LD_PRELOAD"] = slow_writes(job)
    ranks = job.launch(RANKS, memory=f"{BUDGET_MIB}MiB", retry_for=60)
    del os.environ["LD_PRELOAD"]
    empty = [rank.mib() for rank in ranks]
    puts, memory = write_all(job, ranks)
    assert puts == {"ok": BLOCKS}, puts
    say(f"filled; the fullest rank uses {memory['fullest_rank_ratio']:.0%} of its budget")
    if not CONTROL:
        ranks[0].must(f"saving = store.snapshot('{job.root}/saved')")
        time.sleep(1)
    puts, memory = write_all(job, ranks)
    grown = [rank.mib() - mib for rank, mib in zip(ranks, empty)]
    ratio = memory["fullest_rank_ratio"]
    say(f"overwrites {puts}; the fullest rank uses {ratio:.0%}; ranks have grown by {grown} MiB")
    if ratio > 1.1:
        return f"a rank uses {ratio:.0%} of its budget of {BUDGET_MIB} MiB, and has grown by {max(grown)} MiB"


if __name__ == "__main__":
    run(scenario)
