"""An `erase_prefix` that covers a ledger ends `Closed` if `close` is called while it runs.

The keys are gone all the same. Tasks that erase plain keys, arrays, logs or checkpoints are waited
for, and end with their count. Another rank is paused until `close` has begun, so that the task
cannot end before that.

Promise: holdfast.h (close waits for a task's work, and other calls under way finish first) and
docs/api.md (after `Closed` a write did not happen).

With --control the prefix has no ledger.
"""

from job import CONTROL, run

ERASE_AND_CLOSE = """
task = store.erase_prefix("cycle/")
closing = threading.Thread(target=store.close)
closing.start()
while True:
    try:
        store.down_ranks()
    except holdfast.Closed:
        break
task.done()
"""


def scenario(job):
    first, *others = job.ranks(3)
    first.must("store.put('cycle/key', b'value') and None")
    if not CONTROL:
        first.must("for task in store.ledger('cycle/tasks', 10): task.finish()")
    for rank in others:
        rank.pause()
    was_done = first(ERASE_AND_CLOSE)
    for rank in others:
        rank.resume()
    assert was_done is False, was_done
    outcome = first("task.wait()")
    left = others[0]("list(store.scan('cycle/'))")
    print(f"the task ended with {outcome}, and the keys left are {left}")
    return not isinstance(outcome, int) and f"the task ended {outcome}"


run(scenario)
