"""A rank that pauses just before `resume_all(at_most=2)` discards all that the others saved since.

Five ranks run one program, in which ranks 0 to 3 write the parts. Step 3 is bad, so each calls
`resume_all(at_most=2)`. Rank 4 pauses for a moment before it gets to that call. The others meet
without it, go back, and save the steps 3 to 6, of which 5 and 6 are kept. Rank 4 wakes and makes its
call. That discards both, so the model has no checkpoint left, and starts again from nothing.

With --control the pause comes a second later, inside the call. Needs NumPy.
"""

import time

from job import CONTROL, run, together

OPEN = """
saved = store.checkpoints('model', parts=4, keep=2)

def save(steps):
    for step in steps:
        if store.rank < 4:
            saved.put(step, store.rank, numpy.full(10, step))

saved.resume_all()
save([1, 2, 3])
store.barrier('saved') and None
"""
GO_BACK = "saved.resume_all(5, at_most=2)"


def scenario(job):
    ranks = job.ranks(5)
    assert together(ranks, OPEN) == [None] * 5
    late = ranks.pop()
    if CONTROL:
        late.start(GO_BACK)
        time.sleep(1)
    late.pause()
    assert (got := together(ranks, GO_BACK)) == [2] * 4, got
    assert together(ranks, "save([3, 4, 5, 6])") == [None] * 4
    assert ranks[0]("saved.steps()") == [5, 6]
    late.resume()
    if not CONTROL:
        late.start(GO_BACK)
    print("the rank that paused gets", late.answer())
    steps = ranks[0]("saved.steps()")
    return steps != [5, 6] and f"steps 5 and 6 were whole, and now the steps are {steps}"


run(scenario)
