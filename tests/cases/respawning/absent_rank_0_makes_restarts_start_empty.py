"""A rank 0 that its heir started the job without is still in its first life, and starts it empty."""

# Needs: root.
# snapshots.md: a launcher's restart never starts an empty store in place of a dead one. Rank 0's
# node hangs in `open`. The others start, save and die, it wakes, and they are restarted. In the
# control rank 0 is restarted with them.

import signal

from job import let_arrive, opened, run
from machines import Machines
from place import CONTROL, until

SIZE = 6


def scenario(job):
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
    for rank in [zero, *others] if CONTROL else others:
        rank.kill()
    machines.mend("n0")
    if CONTROL:
        zero = spawn(0, 1)
    zero.process.send_signal(signal.SIGCONT)
    opened([zero, *(spawn(rank, 1) for rank in range(1, SIZE))])
    found = zero("get", "state")
    return not (found and found[0] == b"work") and f"the restarted job finds {found}"


run(scenario)
