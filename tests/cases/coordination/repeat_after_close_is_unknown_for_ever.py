"""After `close`, the repeat of an `append` or a `finish` that ended Unknown ends Unknown every time.

So a thread that repeats the call, as the manual says to, spins for ever once its program has closed
the store, and the program never ends.

Promise: holdfast.h (once the store has closed, calls end with HOLDFAST_CLOSED).

With --control the calls are repeated until they succeed before the close, and once more after it.
"""

from job import CONTROL, run
from place import until

CALLS = {"append": "log.append(b'record')", "finish": "task.finish(b'result')"}
SET_UP = """
log = store.log("outputs")
while True:
    try:
        task = next(store.ledger(name, 1, lease=600))
        break
    except (holdfast.Unavailable, holdfast.Unknown):
        pass
"""


def after_close(job, ranks, name, call):
    """Gives nothing if the first try was never sent."""
    guest = job.guest(retry_for=0)
    guest.must(SET_UP, name=name)
    for rank in ranks:
        rank.pause()
    first = guest(call)
    for rank in ranks:
        rank.resume()
    if first != "Unknown":
        return None
    if CONTROL:
        until(lambda: guest(call) not in ("Unknown", "Unavailable"), "the repeat")
    guest.must("store.close()")
    return [guest(call) for _ in range(3)]


def scenario(job):
    ranks, ends = job.ranks(3), {}
    for number in range(10):
        for name, call in CALLS.items():
            ends[name] = ends.get(name) or after_close(job, ranks, f"{name}-{number}", call)
    assert all(ends.values()), ends
    print("after the close:", ends)
    return [name for name, results in ends.items() if set(results) == {"Unknown"}]


run(scenario)
