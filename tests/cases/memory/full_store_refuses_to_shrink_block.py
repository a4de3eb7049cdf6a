"""A full store refuses to replace a block by a value of an eighth of its size.

Sixteen ranks are filled with blocks of 1 MiB, and then with small keys, until puts end Full. Blocks
are then replaced by values of 120 KiB, which would free 70% of their memory. The puts end Full.

Promise: the manual (a full store takes writes that need no more room).
The control's new values are larger: 140 KiB.
"""

# Expected to fail: bug 2903.

import os

from lab import CONTROL, MiB, run, say, timed

SMALLER = (140 if CONTROL else 120) << 10


def fill(store, prefix, size):
    """Puts new keys until puts keep ending Full, and gives those that were stored."""
    stored, refused, value = [], 0, os.urandom(size)
    for n in range(100_000):
        how = timed(store.put, f"{prefix}{n}", value)[0]
        assert how in ("ok", "Full"), how
        refused = 0 if how == "ok" else refused + 1
        if how == "ok":
            stored.append(f"{prefix}{n}")
        if refused == (3 if size == MiB else 100):
            return stored


def replace(store, key, size):
    return timed(store.put, key, os.urandom(size))[0]


def scenario(job):
    ranks = job.launch(16, memory="8MiB", retry_for=30)
    blocks = ranks[0](fill, "block/", MiB)
    small = ranks[0](fill, "small/", 1 << 10)
    say(f"full with {len(blocks)} blocks and {len(small)} small values")
    how = ranks[0](replace, blocks[0], SMALLER)
    assert how in ("ok", "Full"), how
    return how == "Full" and f"a put of {SMALLER >> 10} KiB over a value of 1 MiB ended Full"


if __name__ == "__main__":
    run(scenario)
