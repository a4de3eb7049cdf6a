"""After an orderly `holdfast drain` of a rank that had put its part, the step is discarded, and the last put ends Conflict.

Nothing is killed or restarted. The other writer logs `latest()` before its put, as the last release
allowed. With --control nothing is drained.
"""

import time

from job import CONTROL, run, together


def scenario(job):
    ranks = job.ranks(5)
    start = "saved = store.checkpoints('model', 5); saved.resume_all()"
    together(ranks, start)
    for rank in ranks:
        rank.must("saved.put(1, store.rank, [1])")
    for rank in ranks[1:]:
        rank.must("saved.put(2, store.rank, [2])")
    if not CONTROL:
        assert job.tool("drain", "n4", "--force")[0] == 0
    time.sleep(1)
    assert ranks[0]("saved.latest()") == 1
    answer = ranks[0]("saved.put(2, 0, [2])")
    latest = ranks[0]("saved.latest()")
    return latest != 2 and f"the last put of step 2 gave {answer}, and latest is {latest}"


run(scenario)
