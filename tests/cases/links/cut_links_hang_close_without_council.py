"""In a job that has lost its council, cut links keep `close` from ever returning.

Four of nine ranks are left. One of them reaches the others, which are cut from each other.

Promise: docs/recovery.md (bad links are routed around; a job closes once all have finished or died).
--control cuts no link.
"""

# Needs: root.

import itertools

from cuts import spoil
from job import together
from lab import CONTROL, run


def scenario(job):
    ranks = job.launch(9, domains=3, wired=True)
    for one, other in [] if CONTROL else itertools.combinations((0, 3, 6), 2):
        spoil(job, one, other)
    left = [ranks[rank] for rank in (0, 3, 6, 8)]
    for rank in ranks:
        if rank not in left:
            rank.process.kill()
    got = together(left, "store.close()", timeout=20)
    assert set(got) <= {None, "no answer"}, got
    return any(got) and f"close gave {got}"


if __name__ == "__main__":
    run(scenario)
