"""A ledger is erased while its workers are busy. They carry on, and the next ledger of that name
has their results, for tasks that none of its own workers has run.

In the control the workers stand between two tasks while the ledger is erased.
"""

import time

from job import CONTROL, run

TASKS, ROUNDS = 20000, 12
WORK = """
last_win = 0
def work(most):
    global last_win
    try:
        for _, task in zip(range(most), ledger):
            began = time.monotonic()
            if task.finish(b"old"): last_win = began
            time.sleep(0.001)
    except holdfast.Lost:
        return "Lost"
    return "not told"
"""


def scenario(job):
    boss, *workers = job.ranks(5)
    for cycle in range(ROUNDS):
        opening = f"ledger = store.ledger('{cycle}/tasks', {TASKS})"
        for worker in workers:
            worker.must(opening + WORK)
            worker.start(f"work({100 if CONTROL else 600})")
        time.sleep(0.15)
        for worker in workers if CONTROL else ():
            worker.answer()
        boss.must(f"_ = store.erase_prefix('{cycle}/').wait()")
        erased_at = time.monotonic()
        for worker in workers if CONTROL else ():
            worker.start("work(500)")
        ends = [worker.answer() for worker in workers]
        boss.must(opening)
        old = boss("ledger.progress(), len(list(ledger.results()))")
        print(f"the old workers: {ends}; the new ledger's progress and results: {old}")
        if old != (0, 0):
            return f"a new ledger, in which nothing was claimed, has {old[1]} results"
        if any(worker("last_win") > erased_at for worker in workers):
            return "a task was finished after its ledger had been erased"
    return None


run(scenario)
