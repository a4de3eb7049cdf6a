"""If one rank is killed while leavers wait for their job's save, `leave` never returns in the others.

Four of six ranks leave a job that saves itself. One of the four is killed two seconds later.

Promise: docs/snapshots.md: ranks that leave "wait up to 30 s". In the control none is killed.
"""

import time

from job import CONTROL, run


def scenario(job):
    ranks = job.ranks(6, snapshot_dir=job.root + "/saved")
    assert ranks[0]("put", "key", b"value") > 0
    victim, *others = ranks[2:]
    for rank in ranks[2:]:
        rank.start("store.leave()")
    time.sleep(2)
    if not CONTROL:
        victim.kill()
    end = time.monotonic() + 40
    if all(rank.done(max(end - time.monotonic(), 0)) for rank in others):
        return None
    print(job.tool("status")[1])
    return "`leave` has not returned after 40 s"


run(scenario)
