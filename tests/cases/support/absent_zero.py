"""Rank 0's node hangs in `open`. The others start, save and die, it wakes, and they are restarted."""

import signal

from job import let_arrive, opened
from machines import Machines
from place import CONTROL, until

SIZE = 6


def restart_beside_woken_rank_0(job, before_deaths=lambda others: None, after_deaths=lambda: None):
    """Gives all ranks, in `open`. In the control rank 0 is a restart too."""
    machines = Machines(job)
    settings = {"snapshot_dir": job.root + "/saved", "snapshot_every": 1800}

    def spawn(rank, restarts, **more):
        return machines.spawn(rank, SIZE, f"n{rank}", restarts=restarts, **settings, **more)

    zero, *others = ranks = [spawn(rank, 0, waits=True) for rank in range(SIZE - 1)]
    let_arrive(ranks)
    machines.cut("n0")
    zero.process.send_signal(signal.SIGSTOP)
    others = opened([*others, spawn(SIZE - 1, 0)])
    until(lambda: isinstance(others[0]("put", "state", b"work"), int), "a put")
    until(lambda: job.status()["ranks"]["up"] == SIZE - 1, "the suspension")
    code, text = job.tool("snapshot")
    assert code == 0, text
    before_deaths(others)
    for rank in [zero, *others] if CONTROL else others:
        rank.kill()
    after_deaths()
    machines.mend("n0")
    if CONTROL:
        zero = spawn(0, 1)
    zero.process.send_signal(signal.SIGCONT)
    return [zero, *(spawn(rank, 1) for rank in range(1, SIZE))]
