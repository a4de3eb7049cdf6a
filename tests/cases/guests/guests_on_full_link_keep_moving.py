"""Guests on one host each put a block, and their link carries all of those in 5 s. They take
healthy gateways for dead again and again, and most puts fail after 20 s of retry_for.

With --control one guest puts all the blocks together.
"""

# Needs: root.

import os

from job import opened
from lab import CONTROL, run

NODES = 3
BLOCKS = 24


def failed_puts(store, count):
    blocks = {f"{os.getpid()}/{n}": os.urandom(512 << 10) for n in range(count)}
    return sum(isinstance(result, Exception) for result in store.put_many(blocks))


def dials(lab):
    lines = lab.sh(NODES, "cat", "/proc/net/snmp").splitlines()
    names, counts = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(counts[names.index("ActiveOpens")])


def scenario(lab):
    lab.wire(NODES + 1)
    lab.launch(NODES, memory="512MiB")
    guests = opened([lab.spawn(None, NODES, retry_for=20) for _ in range(1 if CONTROL else BLOCKS)])
    lab.shape(NODES, 20, queue_ms=200)
    before = dials(lab)
    for guest in guests:
        guest.start(failed_puts, BLOCKS // len(guests))
    failed = sum(guest.answer() for guest in guests)
    return failed and f"{failed} of {BLOCKS} puts failed, after {dials(lab) - before} dials"


if __name__ == "__main__":
    run(scenario)
