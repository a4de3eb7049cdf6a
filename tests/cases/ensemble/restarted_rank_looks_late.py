"""A restarted rank that is slow to call `latest` completes the first step of those who outlived its
predecessor. With --control they put before it has joined the job again.
"""

from place import until
from procs import CONTROL, run, together


def scenario(job):
    ranks = job.ranks(5)
    start = "saved = store.checkpoints('model', 3); saved.latest()"
    assert together(ranks[:2], start) == [None] * 2
    ranks[2].kill()
    until(lambda: job.status()["ranks"]["up"] == 4, "rank 2 is down")
    put = "saved.put(1, store.rank, [1])"
    if CONTROL:
        assert together(ranks[:2], put) == [None] * 2
    (restarted,) = job.ranks(5, which=[2])
    job.until_safe(5)
    if not CONTROL:
        assert together(ranks[:2], put) == [None] * 2
    restarted.must(start)
    restarted.must("saved.put(1, 2, [2])")
    return restarted("saved.latest()") and "step 1 has parts of two lives"


run(scenario)
