"""With no fault, a writer that reads its own part of latest() back makes all other writers get
Conflict.
"""

import sys

from procs import CONTROL, run, together

MONITOR = "--monitor" in sys.argv


def put(step):
    return f"saved.put({step}, store.rank, numpy.full(4, {step}))"


def scenario(job):
    ranks = job.ranks(3)
    together(
        ranks,
        "saved = store.checkpoints('model', store.size); saved.latest(); store.barrier('resumed')",
    )
    assert together(ranks, put(1)) == [None] * 3
    if MONITOR:
        assert job.guest()("store.checkpoints('model', 3).latest()") == 1
    ranks[0].must(put(2))
    if MONITOR:
        assert together(ranks[1:], put(2)) == [None] * 2
    ranks[0].must(
        "step = saved.latest()" + ("" if CONTROL else "; check = saved.get(step, store.rank)")
    )
    answers = [ranks[0](put(3))]
    if not MONITOR:  # The others are a step behind.
        answers += together(ranks[1:], put(2))
    answers += together(ranks[1:], put(3))
    print("the next puts:", answers, "latest:", ranks[0]("saved.latest()"))
    return any(answers) and "nothing failed or restarted, and writers get Conflict"


run(scenario)
