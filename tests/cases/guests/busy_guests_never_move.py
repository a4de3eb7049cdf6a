"""Guests that always have a write under way never obey a request to move, so a rank with too many
drops them, and their writes end `Unknown` in a calm job, though the other ranks have room for all.

The limit of 256 files only keeps the number of guests low. With --control it is 4,096.
"""

from job import CONTROL, run, together

LIMIT = 4096 if CONTROL else 256


def scenario(job):
    ranks = [job.process(rank=rank, size=5, node=f"n{rank}") for rank in range(5)]
    limit = f"import resource; resource.setrlimit(resource.RLIMIT_NOFILE, ({LIMIT}, {LIMIT}))"
    assert together(ranks, limit + "; store = holdfast.open()") == [None] * 5
    guests = [job.process(node="n1") for _ in range(3)]
    together(guests, "None")
    ends = together(
        guests,
        """
import collections
from concurrent.futures import ThreadPoolExecutor
stop = time.time() + 9
def work(number):
    time.sleep(0.5 * number)
    store, ends = holdfast.attach(), collections.Counter()
    queue, room = store.queue(), 64
    while True:
        if time.time() < stop: queue.submit([holdfast.Call.put(f"cell/{number}/{n}", b"x") for n in range(room)])
        if not (finished := queue.collect()): return ends
        room = len(finished)
        ends.update("ok" if isinstance(end, int) else type(end).__name__ for _, end in finished)
dict(sum(ThreadPoolExecutor(12).map(work, range(12)), collections.Counter()))
""",
    )
    print(ends)
    assert ranks[0]("store.down_ranks()") == []
    failed = sum(each.get("Unknown", 0) for each in ends)
    return failed and f"{failed} puts ended Unknown with no fault"


run(scenario)
