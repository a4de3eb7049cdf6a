"""A model that is killed while it goes back keeps only some of its later steps, or gets one again.

In each round a guest saves steps up to 6, and another is killed at a random moment of its
`resume_alone(at_most=2)`. The steps must then be 1 to 6, or 1 and 2, and all must be readable. A rank
is killed half way through the rounds. Then the ranks go back together, and one dies while it waits for
the others. With --control nothing is killed. Needs NumPy.
"""

import random
import time

from job import CONTROL, run, together

OPEN = "saved = store.checkpoints('model', parts=8, keep=6)"
SAVE = """
for step in range((saved.resume_alone() or 0) + 1, 7):
    for part in range(8):
        saved.put(step, part, numpy.full(1000, step))
"""
READ = """
[step for step in saved.steps() if all(saved.get(step, part)[0] == step for part in range(8))]
"""
ALL = [1, 2, 3, 4, 5, 6]


def scenario(job):
    ranks = job.ranks(6)
    writer, kept = job.guest(), 0
    writer.must(OPEN)
    for turn in range(20):
        writer.must(SAVE)
        model = job.guest()
        model.must(OPEN)
        if turn == 10 and not CONTROL:
            ranks.pop().kill()
        model.start("saved.resume_alone(at_most=2)")
        time.sleep(random.uniform(0, 0.002))
        if CONTROL:
            assert model.answer() == 2
        model.kill()
        if (steps := writer("saved.resume_alone()\n" + READ)) not in (ALL, [1, 2]):
            return f"after a kill in round {turn}, the steps that can be read are {steps}"
        kept += steps == ALL
    print(f"{kept} of 20 kills came before the steps were discarded")

    writer.must(SAVE)
    together(ranks, OPEN)
    first = ranks.pop()
    first.start("saved.resume_all(at_most=2)")
    while writer("saved.steps()") == ALL:
        time.sleep(0.01)
    if not CONTROL:
        first.kill()
    got = together(ranks, "saved.resume_all()")
    steps = writer(READ)
    return (set(got), steps) != ({2}, [1, 2]) and f"the ranks resume from {got}, with steps {steps}"


run(scenario)
