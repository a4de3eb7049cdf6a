"""Under the usual `ulimit -n` of 1,024, a node's 49th guest throws out one that is at work, so
writes end `Unknown` in a calm job, though the other ranks have room for all.

The guests are those of one member on a node of 128 cores. With --control the limit is 4,096.
"""

from job import CONTROL, run, together

LIMIT = 4096 if CONTROL else 1024


def scenario(job):
    ranks = [job.process(rank=rank, size=5, node=f"n{rank}") for rank in range(5)]
    limit = f"import resource; resource.setrlimit(resource.RLIMIT_NOFILE, ({LIMIT}, {LIMIT}))"
    assert together(ranks, limit + "; store = holdfast.open()") == [None] * 5
    guests = [job.process(node="n1") for _ in range(4)]
    together(guests, "None")
    ends = together(
        guests,
        """
from concurrent.futures import ThreadPoolExecutor
def work(number):
    store, ends = holdfast.attach(), []
    for step in range(200):
        try: ends.append(store.put(f"cell/{number}", b"x") and "ok")
        except holdfast.Error as error: ends.append(type(error).__name__)
        time.sleep(0.005)
    return ends
sum(ThreadPoolExecutor(32).map(work, range(32)), [])
""",
    )
    ends = sum(ends, [])
    print({end: ends.count(end) for end in set(ends)})
    assert ranks[0]("store.down_ranks()") == []
    failed = len(ends) - ends.count("ok")
    return failed and f"{failed} puts failed with no fault"


run(scenario)
