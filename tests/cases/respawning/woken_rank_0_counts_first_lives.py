"""Rank 0 hangs as it names its heir. It puts its old meeting back, and the restarts start empty."""

# Needs: root.
# The heir's store has saved, died and lost its record. With no launcher nothing shows whose the
# snapshot is, so `open` must fail and name it. In the control rank 0 is restarted with the others.

from pathlib import Path

from hung_root import SIZE, Start
from job import opened, run, together
from place import CONTROL, until


def scenario(job):
    start = Start(job)
    zero, *others = start.hang_rank_0("fsync")
    opened(others)
    until(lambda: isinstance(others[0]("put", "state", b"work"), int), "a put")
    assert not start.why_it_saves_apart()
    for rank in [zero, *others] if CONTROL else others:
        rank.kill()
    Path(job.dir, "holdfast.job").unlink()
    restarts = [start.spawn(rank, 1, waits=True) for rank in range(1, SIZE)]
    assert together(restarts, "'ready'") == ["ready"] * len(restarts)
    if CONTROL:
        zero = start.spawn(0, 1)
    start.wake(zero)
    for rank in restarts:
        rank.start("open")
    if (answer := zero.answer()) == "open":
        return f"the restarted job opens, and finds {zero('get', 'state')}"
    return "may or may not be theirs" not in answer and answer


run(scenario)
