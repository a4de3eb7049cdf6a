"""A rank that dies in `open` and is started again moves the whole job from ib0 to eth0, though ib0 never failed."""

# Needs: root.
# The rule: the job uses the first network on which the ranks connect, and tries the next "if that
# fails for 5 s". Rank 3 is killed after it has arrived, and started again 1 s after the last rank
# arrives. HOLDFAST_PORTS is set, as behind a firewall. In the control it is not.

import time

from job import run
from machines import Machines
from place import CONTROL, until

SIZE = 6


def scenario(job):
    machines = Machines(job)
    machines.switch.ip("link add fabric type bridge", "link set fabric up")
    for rank in range(SIZE):
        machines.add(f"n{rank}")
        host = machines.hosts[f"n{rank}"]
        machines.switch.ip(
            f"link add name i{rank} type veth peer name ib0 netns {host.path}",
            f"link set i{rank} master fabric up",
        )
        host.ip(f"addr add 10.88.0.{rank + 1}/16 dev ib0", "link set ib0 up")

    def spawn(rank, **more):
        ports = {} if CONTROL else {"ports": "7000-7007"}
        return machines.spawn(rank, SIZE, f"n{rank}", timeout=60, **ports, **more)

    ranks = [spawn(rank, waits=True) for rank in range(SIZE)]
    for rank in ranks:
        assert rank("1") == 1  # It has started.
    for rank in ranks[:-1]:
        rank.start("open")
    time.sleep(3)
    ranks[3].kill()
    ranks[-1].start("open")
    began = time.time()
    time.sleep(1)
    ranks[3] = spawn(3)
    answers = [rank.answer(70) for rank in ranks]
    print(f"{time.time() - began:.1f} s", answers)
    assert set(answers) == {"open"}, answers
    moved = [line for line in job.tool("events")[1].splitlines() if "the job uses eth0" in line]

    def links_at(address):
        links = machines.hosts["n1"].sh("ss", "-Htn", "state", "established")
        return links.replace("]", "").count(f"{address}:")  # Accepted ones are [::ffff:IP]:PORT.

    until(lambda: links_at("10.88.0.2") or links_at("10.91.1.2"), "rank 1 has a link")
    is_on_ib0 = links_at("10.88.0.2") and not moved
    return not is_on_ib0 and f"the job runs on eth0 {moved}"


run(scenario)
