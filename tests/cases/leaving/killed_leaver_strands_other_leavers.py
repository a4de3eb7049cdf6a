"""If one rank is killed while leavers wait for their job's save, `leave` never returns in the others.

Four of six ranks leave a job that saves itself. One of the four is killed two seconds later.

Promise: docs/recovery.md: only the leavers that a write needs serve on, which here is one.
In the control none is killed.
"""

import time

from job import CONTROL, run, together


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
    while sum(not rank.done(0.1) for rank in others) > 1:
        if time.monotonic() > end:
            print(job.tool("status")[1])
            return "`leave` has not returned after 40 s"
    assert ranks[0]("put", "key", b"later") > 0
    assert together(ranks[:2], "store.close()") == [None, None]
    return not all(rank.done(10) for rank in others) and "`leave` outlasts the job"


run(scenario)
