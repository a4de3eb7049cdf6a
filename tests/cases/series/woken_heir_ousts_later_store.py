"""An heir hangs as it claims the series. It wakes beside the store of the restarts, and ousts that."""

# Needs: root.
# In the control it never wakes.

from hung_root import SIZE, Start, await_stop, stopping
from job import opened, run
from place import CONTROL


def scenario(job):
    start = Start(job)
    *others, heir = start.hang_rank_0("/holdfast.meeting", stopping(job, "/.tenant.", "/.tenant."))
    await_stop(heir)
    for rank in others:
        rank.kill()
    start.machines.mend("n0")
    opened([start.spawn(rank) for rank in range(SIZE)])
    if not CONTROL:
        heir.resume()
        heir.done(10)  # It is refused, as its rank runs.
    return start.why_it_saves_apart()


run(scenario)
