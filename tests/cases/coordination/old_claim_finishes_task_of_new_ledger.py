"""A ledger is worked off and erased with its folder, and the next cycle makes one of the same name. A
worker that was paused in the first cycle wakes, and its `finish` is true: the new ledger's task gets
the old cycle's result, and the worker that really ran it hears false.

Promise: ensemble.h: `finish` is 1 "for exactly one claim of each task". The old task had been
finished by another claim, and the new task was never this worker's. An erased log is `Lost` to its
old readers, and erased checkpoints give their old writers `Conflict`. No page forbids reusing the
name of an erased ledger, and docs/command.md offers `erase --prefix` for ledgers.

With --control the second ledger has another name. Needs NumPy.
"""

from job import CONTROL, run

SECOND = "work/other" if CONTROL else "work/tasks"


def scenario(job):
    job.ranks(3)
    slow, fast = job.guest(), job.guest()
    slow.must("task = next(store.ledger('work/tasks', 1, lease=0.5))")
    slow.pause()
    assert fast("[t.finish(b'cycle 1') for t in store.ledger('work/tasks', 1)]") == [True]
    fast.must("store.ledger('work/tasks', 1).retire(); _ = store.erase_prefix('work/').wait()")
    fast.must(f"ledger = store.ledger({SECOND!r}, 1); task = next(ledger)")
    slow.resume()
    late = slow("task.finish(b'cycle 1')")
    own = fast("task.finish(b'cycle 2')")
    result = fast("ledger.result(0)")
    print(f"the old claim's finish: {late}; the new one's: {own}; the result: {result}")
    return result != b"cycle 2" and f"the second cycle's task has the result {result}"


run(scenario)
