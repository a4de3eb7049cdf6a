"""A rank 0 that slept through its heir's store, whose record is gone, makes the restarts start empty."""

# Needs: root.
# With no launcher nothing shows whose the snapshot is, so `open` must fail and name it. In the
# control rank 0 is restarted with the others.

from pathlib import Path

from absent_zero import restart_beside_woken_rank_0
from job import run


def scenario(job):
    zero, *_ = restart_beside_woken_rank_0(job, after_deaths=Path(job.dir, "holdfast.job").unlink)
    if (answer := zero.answer()) == "open":
        return f"the restarted job opens, and finds {zero('get', 'state')}"
    return "may or may not be theirs" not in answer and answer


run(scenario)
