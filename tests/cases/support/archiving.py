"""The snapshot directory of a healthy job is moved. Much later, another job would save there."""

import glob
import os
import time

from job import opened

AS_STRANGER = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def spawn(job, name, series, **how):
    settings = {"dir": f"{job.root}/{name}", "snapshot_dir": series, "restore": series}
    return job.spawn(0, 1, retry_for=60, **settings, **how)


def scenario(job, after_move, prefix=()):
    saved = job.root + "/saved"
    (healthy,) = opened([spawn(job, "healthy", saved, prefix=prefix)])
    healthy.must("_ = store.put('state', b'healthy')")
    assert job.tool("snapshot", dir=job.root + "/healthy")[0] == 0
    time.sleep(2)  # In which it looks at its series.
    os.rename(saved, job.root + "/archive")
    after_move()
    end = time.time() + 20
    while not glob.glob(saved + "/.tenant.*/tenant") and time.time() < end:
        time.sleep(0.05)
    if (answer := spawn(job, "late", saved).answer()) != "open":
        assert "still runs" in answer, answer
        return None
    return f"a job opened beside the healthy one, whose close gave {healthy('store.close()')}"
