"""After two ranks are restarted, puts of blocks end `Full` in a store that is nearly empty.

Two of the eight nodes have eight times the others' memory.
With --control all have the smaller budget.
"""

# Needs: root.

import collections
import os
import time

from job import opened
from lab import CONTROL, put, run, say


def settings(rank):
    return {"memory": "8GiB" if rank < 2 and not CONTROL else "1GiB"}


def fill(store):
    for n in range(100):
        store.put(f"small/{store.rank}/{n}", os.urandom(100_000))


def put_blocks(store):
    ends = collections.Counter()
    for n in range(40):
        ends[put(store, f"block/{n}", 200_000)[0]] += 1
        time.sleep(0.05)
    return dict(ends)


def scenario(lab):
    ranks = lab.launch(8, wired=True, each=settings, retry_for=30)
    assert [rank(fill) for rank in ranks] == [None] * 8
    for node in range(8):
        lab.shape(node, 100)
    victims = [rank for rank in lab.holders("key") if rank >= 2][:2]
    for rank in victims:
        ranks[rank].kill()
    time.sleep(0.3)
    opened([lab.spawn(rank, **settings(rank)) for rank in victims])
    say(ends := ranks[0](put_blocks))
    used = lab.status()["memory"]["fullest_rank_ratio"]
    return "Full" in ends and f"puts ended {ends}, with no rank above {used:.0%} of its budget"


if __name__ == "__main__":
    run(scenario)
