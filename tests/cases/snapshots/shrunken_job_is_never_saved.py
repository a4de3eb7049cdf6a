"""A job that has shrunk to one node does not save what three had acknowledged, so one death loses it.

In the control its last rank closes.
"""

import time

from job import CONTROL, run


def scenario(job):
    saved = job.root + "/saved"
    last, *leavers = job.ranks(3, snapshot_dir=saved)
    assert last("put", "key", b"acknowledged") > 0
    for rank in leavers:
        rank.must("store.leave()")
    if CONTROL:
        last.must("store.close()")
    for _ in range(60):
        if job.tool("get", "key", "--snapshot", saved) == (0, "acknowledged"):
            return None
        time.sleep(0.5)
    return "after 30 s no snapshot has the write"


run(scenario)
