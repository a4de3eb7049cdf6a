"""A rank that the job started without is still in its first life, and makes restarts start empty."""

# Needs: root.
# snapshots.md: a launcher's restart never starts an empty store in place of a dead one. Rank 3 is
# cut off in `open`. The others start, save and die, the cut ends, and they are restarted. In the
# control rank 3 is restarted with them.

import time

from job import let_arrive, opened, run
from machines import Machines
from place import CONTROL, until

SIZE, ABSENT = 6, 3


def scenario(job):
    machines, others = Machines(job), [r for r in range(SIZE) if r != ABSENT]
    settings = {"snapshot_dir": job.root + "/saved", "snapshot_every": 1800}

    def spawn(rank, restarts, **more):
        return machines.spawn(rank, SIZE, f"n{rank}", restarts=restarts, **settings, **more)

    ranks = {rank: spawn(rank, 0, waits=True) for rank in range(SIZE - 1)}
    let_arrive(ranks.values())
    machines.cut(f"n{ABSENT}")
    ranks[SIZE - 1] = spawn(SIZE - 1, 0)
    opened([ranks[r] for r in others])
    until(lambda: isinstance(ranks[0]("put", "state", b"work"), int), "a put")
    until(lambda: job.status()["ranks"]["up"] == SIZE - 1, "the suspension")
    code, text = job.tool("snapshot")
    assert code == 0, text
    time.sleep(2)
    victims = range(SIZE) if CONTROL else others
    for rank in victims:
        ranks[rank].kill()
    machines.mend(f"n{ABSENT}")
    ranks.update({rank: spawn(rank, 1) for rank in victims})
    opened(ranks.values())
    found = ranks[0]("get", "state")
    return not (found and found[0] == b"work") and f"the restarted job finds {found}"


run(scenario)
