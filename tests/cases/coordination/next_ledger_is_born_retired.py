"""In each cycle all ranks work through a ledger and retire it, and one then erases its prefix. Long
after a reset, the next ledger of that name is retired from the start, so its loops run no task.

In the control the job has had no reset.
"""

from job import CONTROL, run, together
from losing import lose_and_reset

TASKS = 20
CYCLE = """
finished = 0
for task in ledger: finished += task.finish()
list(ledger.results())
ledger.retire()
"""


def scenario(job):
    ranks, dead = job.ranks(8), job.holders("key")
    if not CONTROL:
        lose_and_reset(job, ranks, dead)
    boss, *workers = ranks = [rank for number, rank in enumerate(ranks) if number not in dead]
    for cycle in range(300):
        together(ranks, f"ledger = store.ledger('cycle/tasks', {TASKS})")
        progress = boss("ledger.progress()")
        for worker in workers:
            worker.start(CYCLE)
        boss(CYCLE)
        boss.must("_ = store.erase_prefix('cycle/').wait()")
        for worker in workers:
            worker.answer()
        if progress != 0:
            ran = sum(together(ranks, "finished"))
            return f"the ledger of cycle {cycle} began with a progress of {progress}, and ran {ran}"
    return None


run(scenario)
