"""At `recover --reset-lost`, a guest's loop over a ledger ends, though a task is not finished.

Each ledger has one task, which a worker holds throughout. With --control two ranks die, so that
nothing is reset.
"""

import time

from job import CONTROL, run, together
from losing import kill_together, reset_lost

IDLE = """
import threading
ended, taken = [], []
def loop(name):
    while True:
        try:
            for task in store.ledger(name, 1, lease=600): taken.append(name)  # Its record was lost.
            return ended.append(name)
        except (holdfast.Unavailable, holdfast.Unknown): time.sleep(0.2)
for n in range(6): threading.Thread(target=loop, args=[f'cycle/{n}'], daemon=True).start()
"""


def scenario(job):
    ranks = job.ranks(8, copies=3)
    worker = job.guest()
    worker.must("ledgers = [store.ledger(f'cycle/{n}', 1, lease=600) for n in range(6)]")
    worker.must("held = [next(ledger) for ledger in ledgers]")
    idle = [job.guest() for _ in range(10)]
    for guest in idle:
        guest.must(IDLE)
        time.sleep(0.1)
    dead = job.holders("key")
    dead = dead[:2] if CONTROL else dead
    kill_together(ranks, dead)
    time.sleep(4)
    assert not any(together(idle, "ended"))
    reset_lost(job, dead)
    time.sleep(4)
    ended = sum(together(idle, "len(ended)"))
    progress = worker("[ledger.progress() for ledger in ledgers]")
    assert progress == [0] * 6, progress
    return ended and f"{ended} of 60 loops ended, though no ledger's task is finished"


run(scenario)
