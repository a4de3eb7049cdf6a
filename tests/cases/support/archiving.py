"""The snapshot directory of a healthy job is moved. Then another job would save there."""

import os
import time

import detached
from job import opened

AS_STRANGER = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def spawn(job, name, series, **how):
    settings = {"dir": f"{job.root}/{name}", "snapshot_dir": series, "restore": series}
    settings["snapshot_every"] = 1800  # It may take over from a store that has not saved.
    return job.spawn(0, 1, retry_for=60, **settings, **how)


def scenario(job, after_move, prefix=()):
    saved = job.root + "/saved"
    (healthy,) = opened([spawn(job, "healthy", saved, prefix=prefix)])
    healthy.must("_ = store.put('state', b'healthy')")
    assert job.tool("snapshot", dir=job.root + "/healthy")[0] == 0
    time.sleep(2)
    os.rename(saved, job.root + "/archive")
    after_move()
    late = spawn(job, "late", saved)
    values = {"healthy"}
    if (answer := late.answer()) == "open":
        late.must("_ = store.put('state', b'late'); store.close()")
        values.add("late")
    else:
        assert "still runs" in answer, answer
    if failure := healthy("store.close()"):
        return f"the healthy job's close gave {failure}"
    return detached.judge(job, saved, "state", values)
