"""All ranks work through a ledger and retire it, and one then erases its prefix. A reset comes later,
and the next ledger of that name is retired from the start, so its loop runs no task.
Opening a name may be Lost, if the reset took the places of all its keys.

In the control the erasure waits until all ranks have retired the ledger.
"""

from job import CONTROL, run, together
from losing import lose_and_reset

TASKS = 20
MEMBERS = 60
OPEN = f"ledger = store.ledger('%d/tasks', {TASKS})"
WORK = "sum(task.finish() for task in ledger)"


def scenario(job):
    boss, *workers = ranks = job.ranks(8)
    for member in range(MEMBERS):
        together(ranks, OPEN % member)
        for worker in workers:
            worker.start(WORK + "; ledger.retire()")
        boss(WORK + "; ledger.retire()")
        if not CONTROL:
            boss.must(f"_ = store.erase_prefix('{member}/').wait()")
        for worker in workers:
            worker.answer()
        if CONTROL:
            boss.must(f"_ = store.erase_prefix('{member}/').wait()")
    lose_and_reset(job, ranks, job.holders("key"))
    guest = job.guest()
    ran = [guest(f"{OPEN % member}; {WORK}") for member in range(MEMBERS)]
    refused = [member for member, count in enumerate(ran) if count == "Lost"]
    if len(refused) > 1:
        return f"{len(refused)} names are Lost, where 0.2% should be"
    short = [count for member, count in enumerate(ran) if count != TASKS and member not in refused]
    return short and f"the loops of {len(short)} new ledgers ended after {set(short)} tasks"


run(scenario)
