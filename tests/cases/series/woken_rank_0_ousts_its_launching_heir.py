"""Rank 0 hangs before its last look at the meeting, and wakes between its heir's claim and record."""

# Needs: root.
# In the control it wakes once the heir's store has opened.

import time

from hung_root import Start, await_stop, stopping
from job import opened, run
from place import CONTROL


def scenario(job):
    start = Start(job)
    before_record = stopping(job, "/.tenant.", "/.holdfast.job.")
    zero, *others = start.hang_rank_0("/holdfast.meeting", before_record)
    await_stop(heir := others[-1])
    if not CONTROL:
        start.wake(zero)
        time.sleep(2)  # For rank 0 to do all that it can alone.
    heir.resume()
    opened(others)
    start.wake(zero)
    opened([zero])
    return start.why_it_saves_apart()


run(scenario)
