"""A fragment that was damaged in its keeper's memory gives a slice, or counts as safe.

Two blocks of 4+4 fragments are damaged: one that is read at once, in one fragment, and one that
nobody reads, in three. In the control no byte is changed.
"""

# Needs: root.

import random
import time

from damage import damage
from job import run

READ, UNREAD = (bytes([200]) + random.Random(n).randbytes(31) for n in (2, 3))


def scenario(job):
    ranks = job.ranks(8)
    guest = job.guest()
    filling = random.Random(1).randbytes
    assert guest("put", "read", READ + filling(2 << 20)) > 0
    assert guest("put", "unread", (UNREAD + filling(500_000)) * 3 + filling(400_000)) > 0
    time.sleep(4)  # The memory that the puts passed through is freed.

    assert sum(damage(rank, READ) for rank in ranks) > 0
    got = guest(f"store.get_range('read', 0, {len(READ)}).value")
    if got != READ:
        return f"get_range gave {got}"

    assert sum(damage(rank, UNREAD) for rank in ranks) > 0
    end = time.monotonic() + 40
    while not any(damage(rank, UNREAD, only_counts=True) for rank in ranks):
        if time.monotonic() > end:
            return "the damaged fragments were not rebuilt"
        time.sleep(1)
    return None


run(scenario)
