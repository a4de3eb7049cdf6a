"""A full store refuses to replace a block by a smaller value.

Eight ranks are filled with blocks of 1 MiB, and then with small keys, until puts end Full. Blocks are then
replaced by values of 100 KiB, which would free three quarters of their memory. The puts end Full.

Promise: the manual (in a full store, writes that take no more room succeed).
The control keeps whole copies.
"""

import os

from lab import CONTROL, MiB, run, say, timed

SMALLER = 100 << 10


def fill(store, prefix, size):
    """Puts new keys until 30 in a row end Full, and gives those that were stored."""
    stored, refused = [], 0
    for n in range(100_000):
        how = timed(store.put, f"{prefix}{n}", os.urandom(size))[0]
        assert how in ("ok", "Full"), how
        refused = 0 if how == "ok" else refused + 1
        if how == "ok":
            stored.append(f"{prefix}{n}")
        if refused == 30:
            return stored


def replace(store, keys, size):
    return [timed(store.put, key, os.urandom(size))[0] for key in keys]


def scenario(job):
    ranks = job.launch(8, memory="32MiB", retry_for=20, copies=4 if CONTROL else "")
    blocks = ranks[0](fill, "block/", MiB)
    small = ranks[0](fill, "small/", 16 << 10)
    say(f"full with {len(blocks)} blocks and {len(small)} small values")
    same = ranks[0](replace, blocks[:10], MiB)
    smaller = ranks[0](replace, blocks[:10], SMALLER)
    say("the same size:", same, "smaller:", smaller)
    if refused := smaller.count("Full"):
        return f"{refused} of 10 puts of 100 KiB over a value of 1 MiB ended Full"


if __name__ == "__main__":
    run(scenario)
