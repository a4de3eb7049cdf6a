"""Two pauses of 11 s during `open`, one after the other, fail the start, and the network is blamed."""

# The rule: "A rank that has arrived and is paused is waited for until HOLDFAST_TIMEOUT". Rank 3 is
# paused for 11 s, and then rank 2. In the control rank 3 alone is paused, for the whole 22 s.

import time

from job import let_arrive, run
from place import CONTROL


def scenario(job):
    *ranks, last = [job.spawn(rank, 6, f"n{rank}", waits=True) for rank in range(6)]
    let_arrive(ranks)
    assert last("1") == 1  # It has started.
    ranks[3].pause()
    last.start("open")
    time.sleep(10.7)
    if not CONTROL:
        ranks[2].pause()
        ranks[3].resume()
    time.sleep(11.3)
    ranks[2].resume()
    ranks[3].resume()
    failures = [answer for rank in [*ranks, last] if (answer := rank.answer()) != "open"]
    return failures and f"{len(failures)} of 6: {failures[0]}"


run(scenario)
