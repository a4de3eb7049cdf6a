"""Opening a new ledger writes more than the one key that the manual of b9d89b05 promised.

In the control the ledger has been opened before.
"""

# Expected to fail: bug 3020.

from job import CONTROL, run

OPEN = "ledger = store.ledger('cycle', 1_000_000)"


def keys_in(job):
    return int(job.tool("du")[1].splitlines()[-1].split()[0])


def scenario(job):
    (rank,) = job.ranks(1)
    rank.must(OPEN if CONTROL else "_ = store.put('key', b'')")
    before = keys_in(job)
    rank.must(OPEN)
    written = keys_in(job) - before
    return written > 1 and f"opening the ledger wrote {written} keys"


run(scenario)
