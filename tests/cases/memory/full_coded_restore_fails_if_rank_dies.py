"""The restore of a rather full store of coded blocks fails on every rank if one rank dies during it.

Seven ranks are filled with blocks to under four fifths of their budgets, and saved. A job with the same settings
restores the snapshot, and one of its ranks is killed meanwhile. Every other `open` fails with "the snapshot
does not fit". A running job outlives that death with no rewrite, as each block then lacks only one keeper.

Promise: docs/snapshots.md (a restore outlives failing ranks, and a full store's snapshot fits the
same settings).
The control kills nobody.
"""

import os
import time

from lab import CONTROL, MiB, run, say, timed
from place import until

NODES, BUDGET_MIB = 7, 256


def fill(store):
    for n in range(100_000):
        how = timed(store.put, f"block/{n}", os.urandom(MiB))[0]
        if how != "ok":
            assert how == "Full", how
            for erased in range(n - n // 50, n):
                store.erase(f"block/{erased}")
            return n - n // 50


def count(store):
    return sum(1 for _ in store.scan("block/"))


def scenario(job):
    settings = {"domains": NODES, "memory": f"{BUDGET_MIB}MiB", "retry_for": 60}
    ranks = job.launch(NODES, **settings)
    blocks = ranks[0](fill)
    time.sleep(1)
    say(f"{blocks} blocks fill {job.status()['memory']['fullest_rank_ratio']:.0%} of the budgets")
    assert ranks[0](f"store.snapshot('{job.root}/saved').result()") == blocks
    job.kill_all()
    job.dir = job.root + "/second"
    job.settings["restore"] = job.root + "/saved"
    ranks = [job.spawn(rank) for rank in range(NODES)]
    until(lambda: ranks[-1].mib() > 50, "the restore to begin")
    if not CONTROL:
        ranks.pop().kill()
    answers = [rank.answer() for rank in ranks]
    if failed := [answer for answer in answers if answer != "open"]:
        return f"{len(failed)} of {len(ranks)} ranks: {failed[0]}"
    assert ranks[0](count) == blocks


if __name__ == "__main__":
    run(scenario)
