"""A restart by the manual's recipe ends `Conflict`, if the killed writer had called `latest` before its
last put, though that put came before every look of the new life.

Two ranks save steps, and rank 0 logs `latest` as it goes. It is killed after its part of step 3, and
started again. Both call `latest`, get their parts, wait at the store's barrier and put step 3, the
survivor first. With --control rank 0 does not log. With --root both are started again, only rank 0
calls `latest`, and it tells the other the step.
"""

import sys

from procs import CONTROL, run, together

OPEN = "saved = store.checkpoints('model', parts=2)"
ROOT = "--root" in sys.argv


def scenario(job):
    ranks = job.ranks(5)
    assert together(ranks[:2], OPEN + "; saved.latest()") == [None, None]
    together(ranks, "store.barrier('start-1')")
    for step in (1, 2):
        for rank in ranks[:2]:
            rank.must(f"saved.put({step}, store.rank, numpy.ones(3))")
    assert CONTROL or ranks[0]("saved.latest()") == 2
    ranks[0].must("saved.put(3, 0, numpy.ones(3))")
    for r in (0, 1) if ROOT else (0,):
        ranks[r].kill()
        job.until_safe(4)
        (ranks[r],) = job.ranks(5, which=[r])
        job.until_safe(5)
        ranks[r].must(OPEN)
    for rank in ranks[:1] if ROOT else (ranks[1], ranks[0]):
        assert rank("saved.latest()") == 2
    assert together(ranks[:2], "float(saved.get(2, store.rank)[0])") == [1, 1]
    together(ranks, "store.barrier('start-2')")
    puts = [ranks[r]("saved.put(3, store.rank, numpy.zeros(3))") for r in (1, 0)]
    step = ranks[2](OPEN + "; saved.latest()")
    return (puts != [None, None] or step != 3) and f"the puts gave {puts}, and latest() {step}"


run(scenario)
