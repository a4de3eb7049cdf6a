"""A ledger is erased as soon as `progress` says that all its tasks are finished. The loop over the
next ledger of that name ends at once, as if all were finished, though no task has run.

In the control the erasure waits until the workers' loops have ended.
"""

from job import CONTROL, run, together

TASKS = 20


def scenario(job):
    boss, *workers = ranks = job.ranks(5)
    for cycle in range(300):
        together(ranks, f"ledger = store.ledger('cycle/tasks', {TASKS})")
        for worker in workers:
            worker.start("sum((task.finish(), time.sleep(0.0003))[0] for task in ledger)")
        while boss("ledger.progress()") < TASKS and not all(each.done() for each in workers):
            pass
        finished = [worker.answer() for worker in workers] if CONTROL else None
        boss.must("_ = store.erase_prefix('cycle/').wait()")
        finished = finished or [worker.answer() for worker in workers]
        if "Lost" not in finished and sum(finished) != TASKS:
            return f"in cycle {cycle} all loops ended well, after {sum(finished)} of {TASKS} tasks"
    return None


run(scenario)
