"""Two of three ranks end after an error, which stops all writes, and the job does not save then.

The last rank is killed 8 s later. In the control it closes.
"""

# Expected to fail: bug 260.

import time

from job import CONTROL, run


def scenario(job):
    saved = job.root + "/saved"
    last, *others = job.ranks(3, snapshot_dir=saved)
    assert last("put", "state", b"kept") > 0
    for rank in others:
        rank.must("store.leave_after_error()")
    time.sleep(8)
    last.must("store.close()") if CONTROL else last.kill()
    return job.tool("get", "--snapshot", saved, "state") != (0, "kept") and "no snapshot has it"


run(scenario)
