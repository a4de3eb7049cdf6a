"""In a full store, the repeat of a finish that has happened ends Full, and never gives its true.

The control does not fill the store.
"""

from job import CONTROL, run
from place import until

FILL = """
key = 0
for size in (30000, 1000, 10, 0):
    refused = 0
    while refused < 60:
        try: store.put(str(key := key + 1), bytes(size))
        except holdfast.Full: refused += 1
"""


def scenario(job):
    ranks, worker = job.ranks(3, memory="16M"), job.guest(retry_for=0)
    worker.must("ledger = store.ledger('l', 1, lease=600); task = next(ledger)")
    for rank in ranks:
        rank.pause()
    assert worker("task.finish(b'r')") == "Unknown"
    for rank in ranks:
        rank.resume()
    until(lambda: worker("ledger.progress()") == 1, "the finish")
    if not CONTROL:
        ranks[0].must(FILL)
    got = [worker("task.finish(b'r')") for _ in range(2)]
    return got != [True, False] and f"the task is finished, but the repeats end {got}"


run(scenario)
