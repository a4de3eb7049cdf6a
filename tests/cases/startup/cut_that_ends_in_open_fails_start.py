"""A cut of 11 s during `open` fails the whole start, though a shorter or a longer one does not."""

# Needs: root.
# startup.md: ranks that arrive, and are cut off before the launch, count as having failed just
# after it. The control's cut lasts 18 s.

import time

from job import let_arrive, run
from machines import Machines
from place import CONTROL


def scenario(job):
    machines = Machines(job)
    ranks = [machines.spawn(rank, 6, f"n{rank}", waits=True) for rank in range(5)]
    let_arrive(ranks)
    machines.cut("n3")
    ranks.append(machines.spawn(5, 6, "n5"))
    time.sleep(18 if CONTROL else 11)
    machines.mend("n3")
    failures = [answer for rank in ranks if (answer := rank.answer()) != "open"]
    return failures and f"{len(failures)} of 6: {failures[0]}"


run(scenario)
