"""Rank 0 dies while the ranks wait in `open`, and the whole start fails."""

import time

from job import run
from place import CONTROL


def scenario(job):
    ranks = [job.spawn(rank, 6, f"n{rank}", timeout=10) for rank in range(5)]
    time.sleep(3)
    if not CONTROL:
        ranks.pop(0).kill()
    ranks.append(job.spawn(5, 6, "n5", timeout=10))
    failures = [answer for rank in ranks if (answer := rank.answer()) != "open"]
    assert all(answer.startswith("open failed") for answer in failures), failures
    return failures and failures[0]


run(scenario)
