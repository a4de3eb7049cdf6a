"""A ledger's loop has ended, and a reset then takes some of its pages. `results()` leaves those tasks out,
and `result(i)` gives None, with no error. So the manual's own example stores a wrong total, and retires.

Promise: A2 and ensemble.h: "A chunk, part or result that `holdfast recover --reset-lost` took is LOST,
never absent." A large result, which has a key of its own, does raise Lost.

Cause: `LedgerPages::settled_among` takes an absent page for one that is unused. It asks neither
`Crew::was_reset` for the page's key, nor whether the ledger was over before the reset.

With --control no range loses all its holders.
"""

from job import CONTROL, run
from losing import lose_and_reset

TASKS = 1000


def scenario(job):
    ranks = job.ranks(8, copies=3)
    guest = job.guest()
    guest.must(f"""
ledger = store.ledger("cycle-3", {TASKS})
for task in ledger:
    task.finish(b"%d" % task.index**2)""")
    lose_and_reset(job, ranks, job.holders("key")[: 2 if CONTROL else 3])
    total = guest("sum(int(result) for index, result in ledger.results())")
    absent = guest(f"sum(ledger.result(index) is None for index in range({TASKS}))")
    print("the total, and the results that are None:", total, absent)
    assert total == "Lost" or isinstance(total, int), total
    return total not in (332833500, "Lost") and f"the total is {total}, not 332833500"


run(scenario)
