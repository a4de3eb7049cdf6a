"""`recover --reset-lost` erases a block that has survived, and that a get has just returned.

Too many keepers die while a primary is rewriting one block, which it has whole in its memory. So the
range's blocks are counted as lost. The rewrite then ends, and that block can be read again. A reset
that is run before the next count erases it all the same.

Promise: docs/recovery.md (`--reset-lost` empties only the keys that are lost; "keys that survived
are kept").
--control waits 5 s between the get and the reset.
Needs root, ip, tc, nsenter, libxxhash and 2 GB.
"""

# Needs: root.

import ctypes
import itertools
import re
import time

from lab import CONTROL, MiB, run, say
from place import until

NODES = 16
LARGE = "a/large"  # It is the first to be rewritten.
SMALL_BLOCKS = 4000


def stock(store, wanted):
    """The blocks go to one range, so that a small job has as many there as a large one would."""
    digest = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    digest.restype = ctypes.c_uint64
    names = (b"b/%d" % number for number in itertools.count())
    keys = (key for key in names if digest(key, len(key)) % NODES == wanted)
    store.put(LARGE, b"L" * (64 * MiB))
    for key in itertools.islice(keys, SMALL_BLOCKS):
        store.put(key, bytes(132_000))


def read(store):
    import holdfast

    try:
        item = store.get_range(LARGE, 0, 4)
    except holdfast.Error as error:
        return type(error).__name__
    return item.value if item else "not found"


def lose_blocks_in_rewrite(job):
    """Returns the primary once its rewrite has ended, or None if it was suspended before that."""
    ranks = job.launch(NODES, domains=4, wired=True, memory="1GiB")
    since = len(job.events())
    primary, *_ = holders = job.holders(LARGE)
    assert ranks[primary](stock, job.locate(LARGE)["range"]) is None
    job.until_safe(NODES)
    others = [node for node in range(NODES) if node not in holders]
    first = [others[place] for place in (0, 5, 10)]  # No range loses all its holders.
    second = [others[place] for place in (1, 3, 6, 11)]
    reader = ranks[primary]

    def sent():
        counts = job.sh(primary, "cat", "/proc/net/dev").split("eth0:")[1].split()
        return int(counts[8])

    slow = "tc qdisc replace dev eth0 root tbf rate 250mbit burst 80000 limit 2000000"
    job.sh(primary, *slow.split())  # So the rewrite takes some seconds.
    before = sent()
    for node in first:
        ranks[node].kill()
    until(lambda: sent() > before + 8 * MiB, "the rewrite")
    for node in second:
        ranks[node].kill()
    time.sleep(0.3)
    say(job.tool("recover", "--dead", *(f"n{node}" for node in first + second)))
    say("a get gives", got := reader(read))
    assert got != b"LLLL", "the rewrite ended too soon"

    def is_suspended():
        return re.search(rf"now suspended, as .*: node n{primary} ", job.events()[since:])

    until(lambda: reader(read) == b"LLLL" or is_suspended(), "the end of the rewrite", 20)
    return reader if reader(read) == b"LLLL" else None


def scenario(job):
    # The link that makes the rewrite last can also get its node suspended as slow.
    for attempt in range(5):
        job.dir = f"{job.root}/job{attempt}"
        if reader := lose_blocks_in_rewrite(job):
            break
        job.kill_all()
    assert reader, "the primary was suspended in each try"
    say("a get gives the value")
    time.sleep(5 if CONTROL else 0)
    say(job.tool("recover", "--reset-lost"))
    say("a get gives", got := reader(read))
    assert got in (b"LLLL", "not found"), got
    return got != b"LLLL" and "a block that could be read before the reset is gone after it"


if __name__ == "__main__":
    run(scenario)
