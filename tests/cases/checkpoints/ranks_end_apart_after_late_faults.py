"""Ranks end with wrong bits, or never, if one is killed and one paused at or after the last step.

With --control there is no fault.
"""

import os

from chained_model import SIZE, start, wrong_ends
from job import CONTROL, run
from place import until

STEPS = 3
ANCHOR, VICTIM, SLEEPER = 2, 0, 1


def strike_at(job, moment):
    folder = f"{job.root}/{moment.replace(' ', '_')}"
    ranks = job.ranks(SIZE, dir=folder)
    for number, rank in enumerate(ranks):
        if CONTROL or number not in (ANCHOR, VICTIM, SLEEPER):
            start(rank, STEPS)
        elif number == ANCHOR:  # It keeps the job open for the restart.
            start(rank, STEPS, ["done"], "store.wait('restarted', timeout=None)")
        else:  # One that a life has left out misses its moment, and is struck when it is done.
            name = "SIGKILL" if number == VICTIM else "SIGSTOP"
            rank.must(f"import signal; due = [signal.{name}]")
            start(rank, STEPS, [moment, "done"], "due and signal.raise_signal(due.pop())")
    if not CONTROL:
        assert ranks[VICTIM].process.wait(120) == -9
        os.waitid(os.P_PID, ranks[SLEEPER].process.pid, os.WSTOPPED)
        (restart,) = job.ranks(SIZE, [VICTIM], dir=folder)
        ranks[VICTIM] = restart
        until(lambda: SLEEPER in restart("store.down_ranks()"), "the suspension")
        ranks[SLEEPER].resume()
        restart.must("store.put('restarted', b''); None")
        start(restart, STEPS)
    wrong = wrong_ends(ranks, STEPS)
    return wrong and f"after faults at '{moment}', {wrong}"


def scenario(job):
    return (
        strike_at(job, "last step") or strike_at(job, "last parts saved") or strike_at(job, "done")
    )


run(scenario)
