"""The node of ranks 0 and 1 loses power while the ranks wait in `open`, and the whole start fails.

Both ranks then restart on a spare, and must find what the others have stored.
"""

# Needs: root.

import time

from job import run
from machines import Machines
from place import CONTROL

SIZE = 12


def scenario(job):
    machines = Machines(job)

    def spawn(rank, node=None):
        return machines.spawn(rank, SIZE, node or f"n{rank // 2}", timeout=30)

    ranks = [spawn(rank) for rank in range(SIZE - 1)]
    time.sleep(4)
    if not CONTROL:
        machines.power_off("n0")
        ranks = ranks[2:]
    ranks.append(spawn(SIZE - 1))
    if failures := [answer for rank in ranks if (answer := rank.answer(40)) != "open"]:
        return failures[0]
    if not any(isinstance(ranks[0]("put", "key", b"v"), int) for _ in range(12)):  # 19 s.
        return "the job takes no writes"
    for restart in [] if CONTROL else [spawn(0, "spare"), spawn(1, "spare")]:
        if (answer := restart.answer(40)) != "open":
            return answer
        assert (got := restart("get", "key"))[0] == b"v", got


run(scenario)
