"""Where holders have little room, one writer on a slow link keeps all blocks of its size out of a range.

Eight nodes have room for about a dozen blocks of 24 MiB. One can send only 10 Mbit/s, and overwrites a block
with retry_for. Until it is done, a healthy rank cannot overwrite another block of that range.

Promise: a slow link delays only its own calls.
Cause (read): Primary::block_limit in src/replication/primary.cpp falls to 8 MiB as the store fills, so only
one larger block has a place. BlockRoom::recall_if_needed in src/replication/block_room.cpp never takes the
place of a block that is the only one overdue. The control has more memory.
"""

# Expected to fail in some runs: bug 2502.
# Needs: root.

import os
import time

from lab import CONTROL, MiB, run, say, timed

NODES, SLOW, SIZE = 8, 7, 24 * MiB


def put(store, key):
    return timed(store.put, key, os.urandom(8) + bytes(SIZE - 8))[0]


def scenario(job):
    ranks = job.launch(
        NODES,
        wired=True,
        memory="1GiB" if CONTROL else "128MiB",
        each=lambda rank: {"retry_for": 60 if rank == SLOW else 0},
    )
    own = job.key_where("slow/", lambda holders: SLOW not in holders)
    other = job.key_where("healthy/", job.holders(own).__eq__)
    for key in (own, other):
        assert ranks[SLOW](put, key) == "ok"
    say(f"the fullest rank uses {job.status()['memory']['fullest_rank_ratio']:.0%} of its budget")
    limit = ["rate", "10mbit", "burst", "80000", "latency", "100ms"]
    job.sh(SLOW, "tc", "qdisc", "replace", "dev", "eth0", "root", "tbf", *limit)
    ranks[SLOW].start(put, own)
    began = last_ok = time.monotonic()
    while time.monotonic() < began + 25 and not ranks[SLOW].done():
        time.sleep(0.3)
        if (got := ranks[0](put, other)) == "ok":
            last_ok = time.monotonic()
        elif time.monotonic() > last_ok + 12:
            return f"for 12 s, each of a healthy rank's puts on a healthy range ended {got}"


if __name__ == "__main__":
    run(scenario)
