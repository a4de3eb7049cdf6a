"""`retire` succeeds for a ledger whose keys a reset has taken, and its tasks are handed out again.

It may be Lost instead. Eleven of twelve nodes are lost. In the control two are.
"""

from job import CONTROL, run
from losing import lose_and_reset

FINISH = """
from concurrent.futures import ThreadPoolExecutor

def finished(number):
    ledger = store.ledger(f"cycle/{number}", 3)
    assert all([task.finish() for task in ledger])
    return ledger

def retire_and_reopen(number):
    try:
        ledgers[number].retire()
        again = [task.finish() for task in store.ledger(f"cycle/{number}", 3)]
    except holdfast.Lost:
        return "lost"
    return "ran" if any(again) else "retired"

pool = ThreadPoolExecutor(16)
ledgers = list(pool.map(finished, range(2000)))
"""


def scenario(job):
    ranks = job.ranks(12, copies=3)
    ranks[0].must(FINISH)
    lose_and_reset(job, ranks, range(1, 3 if CONTROL else 12))
    ranks[0].must("ends = list(pool.map(retire_and_reopen, range(2000)))")
    again, lost = ranks[0]("ends.count('ran'), ends.count('lost')")
    print(f"{again} ran again, and {lost} are Lost")
    if CONTROL and lost:
        return f"{lost} ledgers are Lost, though no key is"
    return again and f"{again} of 2,000 ledgers had tasks finished after `retire` succeeded"


run(scenario)
