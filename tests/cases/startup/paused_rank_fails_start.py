"""A rank that is paused for 30 s during `open` fails the whole start, and the network is blamed."""

# HOLDFAST_TIMEOUT is far from over. In the control that rank is killed.

import time

from job import run
from place import CONTROL


def scenario(job):
    ranks = [job.spawn(rank, 6, f"n{rank}") for rank in range(5)]
    time.sleep(4)
    victim = ranks.pop(3)
    victim.kill() if CONTROL else victim.pause()
    ranks.append(job.spawn(5, 6, "n5"))
    ranks[0].done(30)
    victim.resume()
    failures = [answer for rank in ranks if (answer := rank.answer()) != "open"]
    return failures and f"{len(failures)} of 5: {failures[0]}"


run(scenario)
