"""Ledgers are made while one range of eight is down, by processes that have a `retry_for`. Other
processes open them, but can claim in hardly any, though most pages and copies are on sound ranges.

In the control the ledgers are made before the outage.
"""

from job import CONTROL, run
from place import until

LEDGERS = 60
START = f"""
opened, claimed = [], []

def work(name, claims):
    ledger = store.ledger(name, 32)
    opened.append(name)
    if claims:
        claimed.append(next(iter(ledger)))

for n in range({LEDGERS}):
    threading.Thread(target=work, args=(f"cycle/{{n}}", claims), daemon=True).start()
"""


def scenario(job):
    ranks, maker, worker = job.ranks(8, copies=3), job.guest(600), job.guest(600)
    holders = job.holders("key")
    for rank in [] if CONTROL else holders:
        ranks[rank].pause()
    maker.must(START, claims=False)
    maker.must("time.sleep(2)")
    if CONTROL:
        until(lambda: maker("len(opened)") == LEDGERS, "the ledgers to be made")
        for rank in holders:
            ranks[rank].pause()
    worker.must(START, claims=True)
    until(lambda: worker("len(opened)") >= LEDGERS // 4, "some ledgers to open")
    opened, claimed = worker("time.sleep(15); len(opened), len(claimed)")
    print(counts := f"{claimed} of {opened} open ledgers gave a task in 15 s")
    return claimed < opened / 4 and counts


run(scenario)
