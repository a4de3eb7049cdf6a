"""A step whose first part a reset of blocks has erased is made whole, and evicts the only good one.

Promise: checkpoints.h (after --reset-lost, steps that lack a part are discarded).
Control: no block is lost.
"""

from lab import CONTROL, run
from lost_blocks import lose_and_reset, until_coded

BEGIN = """
import numpy
saved = store.checkpoints("model", parts=2, keep=1)
saved.resume_alone()
for part in 0, 1: saved.put(1, part, numpy.zeros(100))
saved.put(2, 0, numpy.ones(100_000))
"""


def scenario(job):
    ranks = job.launch(16, retry_for=30)
    ranks[0].must(BEGIN)
    until_coded(job, 1)
    if not CONTROL:
        lose_and_reset(job, ranks)
    ranks[0].must("saved.put(2, 1, numpy.ones(100))")
    got = ranks[0]("(step := saved.latest()), [saved.get(step, part).size for part in (0, 1)]")
    due = (2, [100_000, 100]) if CONTROL else (1, [100, 100])
    return got != due and f"the latest step gives {got}"


if __name__ == "__main__":
    run(scenario)
