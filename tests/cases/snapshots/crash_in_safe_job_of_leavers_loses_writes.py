"""One crash in a SAFE job loses a write that ranks which still run hold, if those are leavers.

One of six ranks crashes, and is repaired. Four leave, but two serve on, as a write still needs three
nodes. The sixth stores its result, and crashes. The two then exit without a last snapshot.

Promise: an acknowledged put survives any two crashes, and the last snapshot "needs only one holder
of each range". In the control the four call `close`.
"""

import time

from job import CONTROL, run
from place import until


def scenario(job):
    saved = job.root + "/saved"
    last, *others, early = job.ranks(6, snapshot_dir=saved)
    early.kill()
    job.until_safe(5)
    for rank in others:
        rank.start("store.close()" if CONTROL else "store.leave()")
    if not CONTROL:
        until(lambda: sum(rank.done(0.1) for rank in others) == 2, "two leavers to go")
        end = time.monotonic() + 10  # They must not give up their seats now.
        while "council   1 of 1" not in job.tool("status")[1] and time.monotonic() < end:
            pass
    assert last("put", "result", b"acknowledged") > 0
    print(job.tool("status")[1])
    last.kill()
    assert "no answer" not in [rank.answer() for rank in others]
    found = job.tool("get", "result", "--snapshot", saved)
    return found != (0, "acknowledged") and "the job has ended, and no snapshot has the result"


run(scenario)
