"""After `recover --reset-lost`, a ledger that is retired is Lost to workers that opened it since.

Nothing was erased: their loop should end, and the progress can still be read. In the control a
handle that was also opened after the reset retires it.
"""

import time

from job import CONTROL, run
from losing import lose_and_reset

OPEN = "ledgers = [store.ledger(f'cycle/{n}', 3) for n in range(100)]"


def scenario(job):
    ranks = job.ranks(8, copies=3)
    boss, worker = job.guest(), job.guest()
    boss.must(OPEN)
    lose_and_reset(job, ranks, job.holders("key"))
    time.sleep(1.5)
    worker.must(OPEN)
    assert worker("sum(task.finish() for ledger in ledgers for task in ledger)") == 300
    if CONTROL:
        boss.must(OPEN)
    boss.must("for ledger in ledgers: ledger.retire()")
    wrong = [got for n in range(100) if (got := worker(f"ledgers[{n}].progress()")) != 3]
    return wrong and f"the progress of {len(wrong)} of 100 retired ledgers is {set(wrong)}"


run(scenario)
