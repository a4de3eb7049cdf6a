"""A retired ledger hands its tasks out again, if `recover --reset-lost` takes all of its keys.

Eleven of twelve nodes are lost. In the control two are.
"""

# Expected to fail: bug 383.

from job import CONTROL, run
from losing import lose_and_reset


def scenario(job):
    ranks = job.ranks(12, copies=3)
    ranks[0].must("""
for ledger in [store.ledger(f'cycle/{n}', 3) for n in range(1000)]:
    for task in ledger: assert task.finish()
    ledger.retire()""")
    lose_and_reset(job, ranks, range(1, 3 if CONTROL else 12))
    again = ranks[0](
        "sum(any([task.finish() for task in store.ledger(f'cycle/{n}', 3)]) for n in range(1000))"
    )
    assert isinstance(again, int), again
    return again and f"{again} of 1,000 retired ledgers had tasks finished again"


run(scenario)
