"""Restarting the last working rank on its own node closes the job, and the store is lost."""

# Needs: root.

import sys
import time

from job import run
from machines import Machines

CONTROL = "--control" in sys.argv  # The restart is on a spare.
SIZE = 5


def scenario(job):
    machines = Machines(job)
    ranks = [machines.spawn(r, SIZE, f"n{r}") for r in range(SIZE)]
    for rank in ranks:
        assert (got := rank.answer()) == "open", got
    assert isinstance(ranks[4]("put", "state", b"step 900"), int)
    for rank in ranks[:4]:
        rank.start("close")
    time.sleep(1)
    ranks[4].kill()
    assert ranks[0].answer(3) == "no answer"  # The job waits for rank 4.
    again = machines.spawn(4, SIZE, "spare" if CONTROL else "n4", timeout=8)
    opened = again.answer()
    print("the restart:", opened)
    if opened == "open":
        got = again("get", "state")
        return None if got[0] == b"step 900" else f"the restarted rank gets {got}"
    print(
        "rank 0's close:",
        "has returned" if ranks[0].answer(1) is None else "waits",
        "\n",
        job.tool("status")[1],
    )
    return "the restart closed the job"


run(scenario)
