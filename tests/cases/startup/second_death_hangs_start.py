"""Two nodes lose power 2 s apart during `open`, and a job of over 17 ranks hangs until its timeout."""

# Needs: root.
# startup.md: ranks that arrive and die count as having failed just after the launch. The second
# node's rank has taken the roster from rank 1, and is still testing the network for the first.
# In the control both lose power at once.

import time

from job import let_arrive, run
from machines import Machines
from place import CONTROL

SIZE, LATE, TIMEOUT = 18, 5, 55


def scenario(job):
    machines = Machines(job)

    def spawn(rank):
        node = {16: "first", 17: "second"}.get(rank, f"n{rank // 4}")
        return machines.spawn(rank, SIZE, node, timeout=TIMEOUT, waits=True)

    ranks = [spawn(rank) for rank in range(SIZE)]
    assert ranks[LATE]("1") == 1  # It has started.
    let_arrive(ranks[:LATE] + ranks[LATE + 1 :])
    del ranks[-2:]
    machines.power_off("first")
    if CONTROL:
        machines.power_off("second")
    ranks[LATE].start("open")
    began = time.time()
    time.sleep(2)
    machines.power_off("second")
    failures = [answer for rank in ranks if (answer := rank.answer()) != "open"]
    took = time.time() - began
    return (failures or took > 40) and f"`open` took {took:.0f} s, and gave {failures[:1]}"


run(scenario)
