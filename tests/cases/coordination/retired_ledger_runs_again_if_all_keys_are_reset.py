"""A retired ledger hands its tasks out again, if `recover --reset-lost` takes all of its keys.

Eleven of twelve nodes are lost. In the control two are.
"""

# Expected to fail: bug 383.

from job import CONTROL, run
from losing import lose_and_reset

# One after the other, so many ledgers would take minutes where a round trip is slow.
WORK = """
from concurrent.futures import ThreadPoolExecutor

def work(number, retires):
    ledger = store.ledger(f"cycle/{number}", 3)
    finished = [task.finish() for task in ledger]
    if retires:
        assert all(finished)
        ledger.retire()
    return any(finished)

def ledgers_with_work(retires):
    with ThreadPoolExecutor(16) as pool:
        return sum(pool.map(work, range(1000), [retires] * 1000))

assert ledgers_with_work(retires=True) == 1000
"""


def scenario(job):
    ranks = job.ranks(12, copies=3)
    ranks[0].must(WORK)
    lose_and_reset(job, ranks, range(1, 3 if CONTROL else 12))
    ranks[0].must("again = ledgers_with_work(retires=False)")
    again = ranks[0]("again")
    assert isinstance(again, int), again
    return again and f"{again} of 1,000 retired ledgers had tasks finished again"


run(scenario)
