"""A task is finished, and finish is true for none of its claims, if the ledger is retired before
the repeat.
"""

import time

from job import CONTROL, run, together


def scenario(job):
    worker, *others = ranks = job.ranks(3, retry_for=0)
    for attempt in range(4):
        together(ranks, f"ledger = store.ledger('cycle-{attempt}', 1)")
        worker.must("task = next(ledger)")
        for rank in others:
            rank.pause()
        first = worker("task.finish(b'done')")
        for rank in others:
            rank.resume()
        time.sleep(3)
        if first != "Unknown" or others[0]("ledger.result(0)") != b"done":
            continue
        if not CONTROL:
            others[0].must("ledger.retire()")
        again = worker("task.finish(b'done')")
        print(f"finish: {first}; its result was read by another rank; repeated: {again}")
        return again is not True and "the task's only claim finished it, and was told False"
    raise AssertionError("no finish ended Unknown and took effect")


run(scenario)
