"""A restart on a machine with a cut-off machine's address declares that one's other ranks gone.

Three machines hold a key, and are cut off. Each has a second rank, which holds no last copy by then.
Those restart on spares with the old addresses, where the holders' ports are free. It passes if the
key is read once the old machines are back. In the control the spares have addresses of their own.
"""

# Needs: root.

import time

from job import CONTROL, opened, run
from machines import Machines

NODES = 12
SIZE = 2 * NODES


def scenario(job):
    machines = Machines(job)
    settings = {"log": "off", "copies": 3}
    ranks = opened([machines.spawn(r, SIZE, f"n{r // 2}", **settings) for r in range(SIZE)])
    job.until_safe(SIZE)
    holders = job.holders("key")
    nodes = [rank // 2 for rank in holders]
    reader = ranks[2 * min(set(range(NODES)) - set(nodes))]
    assert isinstance(reader("put", "key", b"acknowledged"), int)
    for rank in holders:
        ranks[rank ^ 1].kill()
        job.until_safe(SIZE - 1 - holders.index(rank))
    assert job.holders("key") == holders
    for node in nodes:
        machines.cut(f"n{node}")
    time.sleep(3)

    for node in nodes:
        machines.add(f"s{node}", None if CONTROL else f"n{node}")
    opened(
        [machines.spawn(r ^ 1, SIZE, f"s{r // 2}", node=f"n{r // 2}", **settings) for r in holders]
    )
    time.sleep(5)
    if (got := reader("get", "key")) == "Lost":
        return "an acknowledged key is Lost, though its holders are only cut off"
    for node in nodes:
        machines.power_off(f"s{node}")
        machines.mend(f"n{node}")
    end = time.time() + 40
    while not isinstance(got := reader("get", "key"), tuple) and time.time() < end:
        time.sleep(1)
    is_kept = isinstance(got, tuple) and got[0] == b"acknowledged"
    return not is_kept and f"an acknowledged key is {got}, though its holders were only cut off"


run(scenario)
