"""Rank 0 hangs as it claims the series, finds no room for that, and renames its heir's claim."""

# Needs: root.
# In the control it has room.

from hung_root import Start
from job import opened, run
from place import CONTROL


def scenario(job):
    start = Start(job)
    zero, *others = start.hang_rank_0("/.tenant.", **({} if CONTROL else {"NO_ROOM": "1"}))
    opened(others)
    start.wake(zero)
    opened([zero])
    return start.why_it_saves_apart()


run(scenario)
