"""After `recover --reset-lost`, a retired ledger hands out its tasks again, or says that none was
finished.
"""

import time

from job import CONTROL, run
from losing import lose_and_reset


def scenario(job):
    ranks = job.ranks(8, copies=3)
    worker = job.guest()
    worker.must("""
ledgers = [store.ledger(f'cycle/{n}', 3) for n in range(300)]
for ledger in ledgers:
    for task in ledger: assert task.finish()
    ledger.retire()""")
    dead = job.holders("key")
    dead = dead[:2] if CONTROL else dead
    lose_and_reset(job, ranks, dead)
    time.sleep(1.5)
    zero, again = worker("""
zero = sum(ledger.progress() != 3 for ledger in ledgers)
zero, sum(any([task.finish() for task in store.ledger(f'cycle/{n}', 3)]) for n in range(300))""")
    return (zero or again) and (
        f"of 300 retired ledgers, {zero} have lost their count and {again} had tasks finished again"
    )


run(scenario)
