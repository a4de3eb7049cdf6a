"""A restart in the first step makes it whole with parts of two lives, if one rank keeps its handle.

Rank 0 puts its part of step 1. The model then starts again: rank 1 opens a new handle, and both call
`latest` and wait for each other outside the store. Rank 1's put completes the old life's step.
With --control rank 0 opens a new handle too.
"""

from procs import CONTROL, run, together

OPEN = "saved = store.checkpoints('model', 2)"


def scenario(job):
    a, b = ranks = job.ranks(2)
    together(ranks, OPEN + "; saved.latest(); store.barrier('go')")
    a.must("saved.put(1, 0, [1])")
    for rank in ranks if CONTROL else [b]:
        rank.must("del saved; " + OPEN)
    for rank in ranks:
        rank.must("saved.latest()")
    b("saved.put(1, 1, [2])")
    if b("saved.latest()") is None:
        return None
    lives = b("[int(saved.get(1, part)[0]) for part in range(2)]")
    return len(set(lives)) > 1 and f"step 1 is whole, with parts of the lives {lives}"


run(scenario)
