"""A restart on a spare leaves the job unable to fail over or repair: one crash then stops keys
for good.
"""

import sys
import time

from job import run

CONTROL = "--control" in sys.argv  # The rank that left is not started again.
SIZE = 21


def scenario(job):
    ranks = job.launch(SIZE, lambda r: {"domain": "A" if r < SIZE - 1 else "B"})
    keys = [f"k{i}" for i in range(200)]
    assert all(isinstance(v, int) for v in ranks[0]("put_many", [(k, b"v") for k in keys]))
    assert ranks[-1]("leave_after_error") is None
    ranks[-1].kill()
    if not CONTROL:
        assert job.spawn(SIZE - 1, SIZE, "spare", domain="A").answer() == "open"
    time.sleep(2)
    ranks[3].kill()
    crashed = time.time()
    time.sleep(1)
    assert job.spawn(3, SIZE, "n3", domain="A").answer() == "open"
    while (
        failed := ranks[0]("get_many", keys).count("Unavailable")
    ) and time.time() < crashed + 45:
        pass
    print("\n".join(job.tool("status")[1].splitlines()[:8]))
    return (
        f"{failed} of 200 keys are unavailable 45 s after one crash, with every rank up"
        if failed
        else None
    )


run(scenario)
