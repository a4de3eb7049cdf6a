"""A ledger whose results have filled the store cannot be retired."""

import time

from job import CONTROL, run

FILL = """
ledger = store.ledger('cycle-3', 100_000)
for size in {sizes}:
    refused = 0
    while refused < 30 and (not {control} or ledger.progress() < 80):
        try: next(ledger).finish(b'x' * size)
        except holdfast.Full: refused += 1
ledger.progress()
"""


def scenario(job):
    rank = job.ranks(6, memory="16M")[0]
    print("tasks finished:", rank(FILL.format(sizes=(100_000, 1000, 65), control=CONTROL), 120))
    for _ in range(5):
        got = rank("ledger.retire()")
        print("retire:", got or "ok", "- bytes stored:", rank("store.status()['data']['bytes']"))
        if got is None:
            return None
        time.sleep(1)
    return f"retire ends {got} each time, and the results stay"


run(scenario)
