"""A job cannot meet at a rendezvous if its hosts' outgoing connections are masqueraded, as those of
containers often are. Every address is dialed directly, and no port is forwarded.

Promise: docs/startup.md, which asks only that "the rendezvous must be dialed at an address of its own
machine". Release 0.6.0 starts there.
With --control the same hosts meet through a shared directory.
Needs: root.
"""

# Needs: root.

from job import CONTROL, run
from machines import Machines

SIZE = 3
MASQUERADE = """table ip nat { chain out {
  type nat hook postrouting priority srcnat; oifname "eth0" masquerade fully-random; }; }"""


def scenario(job):
    machines = Machines(job)
    ranks = []
    for rank in range(SIZE):
        name = f"n{rank}"
        machines.add(name)
        machines.nft(name, MASQUERADE)
        meeting = {
            "rendezvous": machines.ip("n0") + ":7000",
            "secret": "a secret of thirty-two characters",
            "dir": f"{job.root}/{name}",
        }
        ranks.append(machines.spawn(rank, SIZE, name, timeout=15, **({} if CONTROL else meeting)))
    answers = [rank.answer() for rank in ranks]
    print(*answers, sep="\n")
    return answers != ["open"] * SIZE and "the job did not start"


run(scenario)
