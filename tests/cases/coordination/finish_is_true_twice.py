"""`finish` is true twice for one task if two threads finish one claim, and the stored result then
changes after it was read.

A watchdog finishes an overdue task as failed while its worker finishes it too. With --control
the second waits for the first.
"""

from job import CONTROL, run


def scenario(job):
    ranks = job.ranks(3)
    ranks[0].must(f"""
import threading
from concurrent.futures import ThreadPoolExecutor
pool, start = ThreadPoolExecutor({1 if CONTROL else 2}), threading.Barrier({1 if CONTROL else 2})
ledger, twice, changed = store.ledger("cycle", 200), 0, 0
def finish(task, result):
    start.wait()
    return task.finish(result) and ledger.result(task.index) and result
for task in ledger:
    won = [r for r in pool.map(finish, [task] * 2, [b"computed " * 20, b"timed out"]) if r]
    twice += len(won) > 1
""")
    twice = ranks[0]("twice")
    return twice and f"finish was true twice for {twice} of 200 tasks"


run(scenario)
