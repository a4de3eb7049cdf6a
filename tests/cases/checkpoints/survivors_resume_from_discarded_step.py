"""`resume_all` gives the survivors a step that has been discarded, and that they cannot read.

Steps 1 to 3 are saved. Four ranks wait in `resume_all`. The fifth has found its part of step 3 bad,
calls `resume_all(at_most=2)`, and is killed (or, with --pause, paused) while it waits in that call.
Step 3 is gone by then, yet the four return 3. `get(3, part)` is None, so the manual's restart code
fails in every survivor, and their life is over before it began. Had the fifth called first, they
would have got 2.

With --control the fifth rank is left alone. Needs NumPy.
"""

import sys
import time

from job import CONTROL, run, together
from place import until

SAVE = """
saved = store.checkpoints('model', parts=store.size, keep=3)
saved.resume_all()
for step in 1, 2, 3:
    saved.put(step, store.rank, numpy.full(10, step))
store.barrier('saved') and None
"""
RESUME = """
step = saved.resume_all(at_most=at_most)
step, saved.steps(), saved.get(step, store.rank) is not None
"""


def scenario(job):
    ranks, reader = job.ranks(5), job.guest()
    assert together(ranks, SAVE) == [None] * 5
    last = ranks.pop()
    for rank in ranks:
        rank.start(RESUME, at_most=None)
    time.sleep(1)
    last.start(RESUME, at_most=2)
    until(lambda: reader("store.checkpoints('model', 5, 0).steps()") == [1, 2], "the discard")
    if not CONTROL:
        last.pause() if "--pause" in sys.argv else last.kill()
    got = [rank.answer(30) for rank in ranks]
    print("(step, whole steps, could read it):", got)
    wrong = [each for each in got if each != "Conflict" and each != (2, [1, 2], True)]
    return wrong and f"the survivors resume from {wrong}, though step 3 was discarded before"


run(scenario)
