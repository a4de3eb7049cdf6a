"""Two crashes cost a job all its data, though a leaver that writes need still has every key.

All ranks but two leave, and one of them serves on. The two are then killed.
In the control the job has three ranks, and the third calls `close`.
"""

import time

from job import CONTROL, run


def scenario(job):
    saved = job.root + "/saved"
    ranks = job.ranks(3 if CONTROL else 6, snapshot_dir=saved)
    working, leavers = ranks[:2], ranks[2:]
    for rank in leavers:
        rank.start("store.close()" if CONTROL else "store.leave()")
    time.sleep(12)  # Leavers wait 5 s, in case the job is ending.
    assert sum(not rank.done() for rank in leavers) == 1
    assert working[0]("put", "key", b"acknowledged") > 0
    for rank in working:
        rank.pause()
    for rank in working:
        rank.kill()
    print([rank.answer() for rank in leavers])
    found = job.tool("get", "key", "--snapshot", saved)
    return found != (0, "acknowledged") and "no snapshot has the key"


run(scenario)
