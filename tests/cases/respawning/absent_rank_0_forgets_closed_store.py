"""A rank 0 that slept through its heir's store, which was closed, makes the restarts start empty."""

# Needs: root.
# In the control rank 0 is restarted with the others.

from absent_zero import restart_beside_woken_rank_0
from job import opened, run, together


def close(others):
    assert together(others, "store.close()") == [None] * len(others)


def scenario(job):
    zero, *_ = opened(restart_beside_woken_rank_0(job, before_deaths=close))
    found = zero("get", "state")
    return not (found and found[0] == b"work") and f"the restarted job finds {found}"


run(scenario)
