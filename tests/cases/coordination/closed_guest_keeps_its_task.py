"""A guest that claims a task and then closes keeps it for the whole lease. With no lease, every
other process's loop over the ledger waits for ever.

Promise: ensemble.h and docs/ensembles.md; ensemble.h ("A guest's tasks are taken over only after
their lease, or its close").
With --control the owner that closes is a rank.
Needs: NumPy.
"""

from job import CONTROL, run

LEDGER = "store.ledger('tasks', 4, lease=None)"
PATIENCE = 40


def scenario(job):
    ranks = job.ranks(5)
    owner = ranks[4] if CONTROL else job.guest()
    index = owner(f"ledger = {LEDGER}; task = next(ledger); task.index")
    assert isinstance(index, int), index
    owner.start("store.close()")  # A rank's returns only when all have closed.
    assert CONTROL or owner.answer() is None

    ranks[0].start(f"sorted(task.index for task in {LEDGER} if task.finish())")
    finished = ranks[0].answer(PATIENCE)
    print(f"the owner of task {index} has closed; another's loop gave: {finished}")
    print("tasks finished:", ranks[1](f"{LEDGER}.progress()"), "of 4")
    return finished != [0, 1, 2, 3] and f"its task was not taken over within {PATIENCE} s"


run(scenario)
