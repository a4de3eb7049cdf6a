"""A ledger is erased while 40 guests wait for a task. They are told four at a time, every 4 s, so
the last waits for over 30 s. More guests would wait longer.

In the control the ledger is retired.
"""

import time

from job import CONTROL, run

GUESTS, SECONDS = 40, 18
WAIT = """
opened, ends = [], []
def wait_for_task():
    ledger = holdfast.attach(timeout=60, retry_for=60).ledger("cycle/tasks", 1)
    opened.append(ledger)
    try:
        ends.append(next(ledger, "ended"))
    except holdfast.Lost:
        ends.append("Lost")
for _ in range(guests): threading.Thread(target=wait_for_task).start()
while len(opened) < guests: time.sleep(0.01)
"""


def scenario(job):
    boss = job.ranks(3)[0]
    boss.must("ledger = store.ledger('cycle/tasks', 1); task = next(ledger)")
    guests = job.process()
    assert guests(WAIT, guests=GUESTS) is None
    time.sleep(1)
    boss.must("ledger.retire()" if CONTROL else "_ = store.erase_prefix('cycle/').wait()")
    end = time.monotonic() + SECONDS
    while (waiting := GUESTS - guests("len(ends)")) and time.monotonic() < end:
        time.sleep(0.1)
    return waiting and f"{waiting} of {GUESTS} guests still wait, {SECONDS} s after the erasure"


run(scenario)
