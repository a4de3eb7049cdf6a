"""Seven of a block's sixteen keepers die, the last four while its primary is rewriting it."""

import ctypes
import itertools

from lab import MiB, put_surely
from place import until

NODES = 16
RECEIVED, SENT = 0, 8  # Columns of /proc/net/dev.
LARGE = "a/large"  # It is the first to be rewritten.


def stock(store, wanted, small_blocks):
    """The blocks go to one range, so that a small job has as many there as a large one would."""
    digest = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    digest.restype = ctypes.c_uint64
    names = (b"b/%d" % number for number in itertools.count())
    keys = (key for key in names if digest(key, len(key)) % NODES == wanted)
    put_surely(store, LARGE, b"L" * (64 * MiB))
    for key in itertools.islice(keys, small_blocks):
        put_surely(store, key, bytes(132_000))


def read(store):
    import holdfast

    try:
        item = store.get_range(LARGE, 0, 4)
    except holdfast.Error as error:
        return type(error).__name__
    return item.value if item else "not found"


def is_rewritten(job, dead):
    try:
        return len(job.locate(LARGE)["fragments"]["keepers"]) <= NODES - len(dead)
    except (ValueError, KeyError, TypeError):  # The range is failing over.
        return False


def kill_keepers_in_rewrite(job, small_blocks=4000):
    """Gives the primary, and the dead nodes. The case must import `stock`, for its ranks."""
    ranks = job.launch(NODES, domains=4, wired=True, memory="1GiB")
    primary, *_ = holders = job.holders(LARGE)
    assert ranks[primary](stock, job.locate(LARGE)["range"], small_blocks) is None
    job.until_safe(NODES)
    # A slow put is stored in whole copies at first.
    until(lambda: job.status()["blocks"]["coded"] > small_blocks, "the blocks to be coded", 120)
    others = [node for node in range(NODES) if node not in holders]
    first = [others[place] for place in (0, 5, 10)]  # No range loses all its holders.
    second = [others[place] for place in (1, 3, 6, 11)]

    def counted(way):
        counts = job.sh(primary, "cat", "/proc/net/dev").split("eth0:")[1].split()
        return int(counts[way])

    slow = "tc qdisc replace dev eth0 root tbf rate 250mbit burst 80000 limit 2000000"
    job.sh(primary, *slow.split())  # So the rewrite takes some seconds.
    before = counted(RECEIVED)
    for node in first:
        ranks[node].kill()
    until(lambda: counted(RECEIVED) > before + 56 * MiB, "the other keepers' fragments")
    before = counted(SENT)
    until(lambda: counted(SENT) > before + 8 * MiB, "the rewrite")
    for node in second:
        ranks[node].kill()
    return ranks[primary], [f"n{node}" for node in first + second]
