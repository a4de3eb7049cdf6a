"""With a rendezvous, the third of three cut-off neighbours never hears of the job's end."""

# Needs: root.
# recovery.md: a rank that was cut off hears within about 2 minutes of the cut's end. No firewall is
# there, no rank dies or leaves, and all hosts stay up. Three nodes' cables are out while the job
# closes, and are mended one by one. In the control only the last two are out.

import os
import time

from job import opened, run
from machines import Machines
from place import CONTROL

SIZE = 9
CUT = [5, 6] if CONTROL else [4, 5, 6]
PATIENCE = int(os.environ.get("PATIENCE", 15))


def scenario(job):
    machines = Machines(job)
    settings = {"rendezvous": "10.91.1.1:7000", "secret": "a secret of this case"}
    ranks = opened(
        [machines.spawn(r, SIZE, f"n{r}", dir=f"{job.root}/{r}", **settings) for r in range(SIZE)]
    )
    time.sleep(2)
    for rank in CUT:
        machines.cut(f"n{rank}")
    for rank in ranks:
        rank.start("close")
    assert all(ranks[r].answer(50) is None for r in range(SIZE) if r not in CUT)
    time.sleep(1)
    for rank in CUT:
        machines.mend(f"n{rank}")
        if ranks[rank].answer(PATIENCE) is not None:
            return f"rank {rank} still waits {PATIENCE} s after its cable was mended"
        time.sleep(1)


run(scenario)
