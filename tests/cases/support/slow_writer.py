"""Eight nodes, of which one sends only 10 Mbit/s and puts a block, while a healthy rank puts others in that range."""

import os
import time

from lab import MiB, say, timed

NODES, SLOW, SIZE = 8, 7, 24 * MiB


def put(store, key):
    return timed(store.put, key, os.urandom(8) + bytes(SIZE - 8))[0]


def healthy_puts(job, memory, is_slow=True):
    """Yields "ok" at the start, and then how each ended. The case must import `put` too."""
    ranks = job.launch(
        NODES, wired=True, memory=memory, each=lambda rank: {"retry_for": 60 if rank == SLOW else 0}
    )
    own = job.key_where("slow/", lambda holders: SLOW not in holders)
    other = job.key_where("healthy/", job.holders(own).__eq__)
    for key in (own, other):
        assert ranks[SLOW](put, key) == "ok"
    say(f"the fullest rank uses {job.status()['memory']['fullest_rank_ratio']:.0%} of its budget")
    if is_slow:
        limit = ["rate", "10mbit", "burst", "80000", "latency", "100ms"]
        job.sh(SLOW, "tc", "qdisc", "replace", "dev", "eth0", "root", "tbf", *limit)
    ranks[SLOW].start(put, own)
    began = time.monotonic()
    yield "ok"
    while time.monotonic() < began + 25 and not (is_slow and ranks[SLOW].done()):
        time.sleep(0.3)
        say(got := ranks[0](put, other))
        yield got
