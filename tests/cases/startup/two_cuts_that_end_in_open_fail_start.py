"""Two cuts of 11 s during `open`, of different nodes and one after the other, fail the whole start."""

# Needs: root.
# startup.md: ranks that arrive, and are cut off before the launch, count as having failed just
# after it. Six of seven are connected at all times. In the control the second cut lasts 18 s.

import time

from job import let_arrive, run
from machines import Machines
from place import CONTROL


def scenario(job):
    machines = Machines(job)
    ranks = [machines.spawn(rank, 7, f"n{rank}", waits=True) for rank in range(6)]
    let_arrive(ranks)
    machines.cut("n3")
    ranks.append(machines.spawn(6, 7, "n6"))
    time.sleep(11)
    machines.mend("n3")
    machines.cut("n4")
    time.sleep(18 if CONTROL else 11)
    machines.mend("n4")
    failures = [answer for rank in ranks if (answer := rank.answer()) != "open"]
    return failures and f"{len(failures)} of 7: {failures[0]}"


run(scenario)
