"""Ledgers are first opened during a short outage, and finished after it. A later reset takes the
headers of some, and with them all results, though most pages and copies of the header are left.

In the control they are opened after the outage.
"""

from job import CONTROL, run
from losing import lose_and_reset

OPEN = """
from concurrent.futures import ThreadPoolExecutor

def opens(name):
    try:
        return store.ledger(name, 32) is not None
    except holdfast.Error:
        return False

names = [f"cycle/{n}" for n in range(60)]
names = [name for name, ok in zip(names, ThreadPoolExecutor(60).map(opens, names)) if ok]
names
"""
WORK = "_ = [task.finish(b'x') for name in names for task in store.ledger(name, 32)]"
LEFT = "[store.ledger(name, 32).progress() for name in names]"


def scenario(job):
    ranks, opener, worker = job.ranks(8, copies=3), job.guest(retry_for=0), job.guest()
    holders = job.holders("key")
    for rank in holders:
        ranks[rank].pause()
    names = None if CONTROL else opener(OPEN)
    for rank in holders:
        ranks[rank].resume()
    job.until_safe(8)
    worker.must(WORK, names=opener(OPEN) if CONTROL else names)
    lose_and_reset(job, ranks, job.holders("other"))
    left = worker(LEFT)
    print(holders, left)
    return 0 in left and f"{left.count(0)} of {len(left)} ledgers lost all of their 32 results"


run(scenario)
