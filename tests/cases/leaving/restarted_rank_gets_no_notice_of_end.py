"""With a rendezvous, a restarted rank that is cut off just after its `open` never hears of the job's end."""

# Needs: root.
# recovery.md: a rank that was cut off hears within about 2 minutes of the cut's end. None of the
# listed exceptions applies. In the control the cut comes 3 s after `open`.

import time

from job import opened, run
from machines import Machines
from place import CONTROL

SIZE, VICTIM = 6, 4


def scenario(job):
    machines = Machines(job)
    settings = {"rendezvous": "10.91.1.1:7000", "secret": "a secret of this case"}

    def spawn(rank):
        return machines.spawn(rank, SIZE, f"n{rank}", dir=f"{job.root}/{rank}", **settings)

    ranks = opened([spawn(rank) for rank in range(SIZE)])
    time.sleep(2)
    ranks.pop(VICTIM).kill()
    time.sleep(1)
    [victim] = opened([spawn(VICTIM)])
    time.sleep(3 if CONTROL else 0)
    machines.cut(f"n{VICTIM}")
    for rank in [*ranks, victim]:
        rank.start("close")
    assert [rank.answer(50) for rank in ranks] == [None] * len(ranks)
    time.sleep(1)
    machines.mend(f"n{VICTIM}")
    return victim.answer(20) is not None and "the rank still waits 20 s after its cable was mended"


run(scenario)
