"""A notice of the end from ranks that `recover` has declared dead makes a later short cut end the job."""

# Needs: root.
# E4: all returns if ranks were only paused or cut off. With a rendezvous, five of eight nodes are cut
# off, finish and exit. The three others are recovered, the cable is mended, and they work on, safe.
# Then their switch is out for 4 s. In the control the five are killed instead of finishing.

import time

from job import opened, run
from machines import Machines
from place import CONTROL, until

OLD, NEW = range(5), range(5, 8)


def host(rank):
    return f"n{rank}" if rank in NEW else "far"


def scenario(job):
    machines = Machines(job)
    settings = {"rendezvous": "10.91.1.1:7000", "secret": "a secret of this case", "copies": 6}

    def spawn(rank):
        own = {"node": f"n{rank}", "dir": f"{job.root}/{host(rank)}"}
        return machines.spawn(rank, 8, host(rank), **own, **settings)

    def tool(*arguments):
        return job.tool(*arguments, prefix=machines.inside("n5"), dir=job.root + "/n5")

    ranks = opened([spawn(rank) for rank in range(8)])
    time.sleep(2)
    machines.cut("far")
    if CONTROL:
        time.sleep(3)
        for rank in OLD:
            ranks[rank].kill()
    else:
        for rank in OLD:
            ranks[rank].start("close")
        assert [ranks[rank].answer(50) for rank in OLD] == [None] * 5
    for rank in OLD:
        ranks[rank].process.wait(10)
    code, text = tool("recover", "--dead", "n[0-4]", "--accept-old-values")
    print(text)
    assert code == 0
    machines.mend("far")
    time.sleep(10)
    for n in range(30):
        until(lambda n=n: isinstance(ranks[5 + n % 3]("put", f"k{n}", b"work"), int), "a put", 10)
    print(tool("status")[1])
    for rank in NEW:
        machines.cut(host(rank))
    time.sleep(4)
    for rank in NEW:
        machines.mend(host(rank))
    time.sleep(6)
    got = [ranks[rank]("get", "k0") for rank in NEW]
    print(got, tool("status")[1], sep="\n")
    return "Closed" in got and f"after a cut of 4 s, gets of an acknowledged key give {got}"


run(scenario)
