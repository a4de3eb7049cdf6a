"""A rank 0 that its heir started the job without is still in its first life, and starts it empty."""

# Needs: root.
# snapshots.md: a launcher's restart never starts an empty store in place of a dead one. Rank 0's
# node hangs in `open`. The others start, save and die, it wakes, and they are restarted. In the
# control rank 0 is restarted with them.

from absent_zero import restart_beside_woken_rank_0
from job import opened, run


def scenario(job):
    zero, *_ = opened(restart_beside_woken_rank_0(job))
    found = zero("get", "state")
    return not (found and found[0] == b"work") and f"the restarted job finds {found}"


run(scenario)
