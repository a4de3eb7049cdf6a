"""A paused job loses its series, and wakes. That series, which a third job has by then, is moved."""

import glob
import os
import time

from job import CONTROL


def scenario(job, seconds_awake=0):
    saved = job.root + "/saved"

    def start(name):
        (rank,) = job.ranks(1, dir=f"{job.root}/{name}", snapshot_dir=saved, restore=saved)
        rank.must(f"_ = store.put('state', b'{name}')")
        return rank

    first = start("first")
    first.pause()
    start("second").must("store.close()")
    third = start("third")
    first.kill() if CONTROL else first.resume()
    time.sleep(seconds_awake)
    third.pause()  # So that no delay of the host decides. It loses without this, too.
    os.rename(saved, job.root + "/archive")
    end = time.time() + (3 if CONTROL else 20)
    while not glob.glob(saved + "/.tenant.*/tenant") and time.time() < end:
        time.sleep(0.05)
    third.resume()
    if third("store.close()") is None:
        return None
    first("store.close()")
    _, state = job.tool("get", "--snapshot", saved, "state")
    return f"the healthy job could not save, and the series now has the state of the {state}"
