"""One of six nodes dies while the ranks wait in `open`, and the whole start fails."""

import time

from job import let_arrive, run
from place import CONTROL


def scenario(job):
    ranks = [job.spawn(rank, 6, f"n{rank}", timeout=30, waits=True) for rank in range(5)]
    let_arrive(ranks)
    if not CONTROL:
        ranks.pop().kill()
        time.sleep(1)
    ranks.append(job.spawn(5, 6, "n5", timeout=30))
    failures = [answer for rank in ranks if (answer := rank.answer()) != "open"]
    assert all(answer.startswith("open failed") for answer in failures), failures
    return failures and failures[0]


run(scenario)
