"""A takeover that was dropped, as `renew` said that the task was finished, holds up later ones.

Five nodes. A slow owner's task is taken over, and the owner finishes it after all. The second rank
hears so from `renew`, and goes on to other work. In the next ledger an owner is killed, and its task
waits a minute for one of three idle ranks. In the released version it was taken at once.

Promise: docs/ensembles.md (a task is taken over when its rank is down).
Control: the second rank calls `finish` all the same.
"""

import time

from lab import CONTROL, run

PATIENCE = 20
FIRST, NEXT = "store.ledger('first', 1, lease=1)", "store.ledger('next', 1)"


def scenario(job):
    slow, helper, *idle = job.launch(5, domains=5, retry_for=30)
    job.until_safe(5)
    for rank in (slow, helper):
        rank.must(f"task = next(ledger := {FIRST})")
    assert slow("task.finish()") is True
    assert helper("task.finish()" if CONTROL else "task.renew()") is False
    assert helper("list(ledger)") == []

    slow.must(f"task = next({NEXT})")
    slow.kill()
    for rank in idle:
        rank.start(f"sum(task.finish() for task in {NEXT})")
    end = time.monotonic() + PATIENCE
    endings = [rank.answer(max(0, end - time.monotonic())) for rank in idle]
    if "no answer" in endings:
        return f"the dead owner's task has not been taken after {PATIENCE} s"
    assert sum(endings) == 1, endings
    return None


if __name__ == "__main__":
    run(scenario)
