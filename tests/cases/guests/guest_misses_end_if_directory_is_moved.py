"""A guest whose rank had left ends `Unavailable` for good if the finished job's directory is renamed.

It is paused, and so finds no other rank, between that leaving and the job's end.
With --emptied only the directory's files are removed. With --control the directory itself is.
"""

# Expected to fail: bug 2703.

import os
import shutil
import subprocess
import sys
import time

from job import CONTROL, run, together


def scenario(job):
    ranks = job.ranks(4)
    guest = job.process(node="n3")
    guest.must("store = holdfast.attach()")
    guest.pause()
    assert ranks[3]("store.leave()") is None
    assert together(ranks[:3], "store.close()") == [None] * 3
    if CONTROL:
        shutil.rmtree(job.dir)
    elif "--emptied" in sys.argv:
        subprocess.run(["find", job.dir, "-mindepth", "1", "-delete"], check=True)
    else:
        os.rename(job.dir, job.dir + ".done")
    guest.resume()
    end = time.time() + 12
    while (got := guest("store.get('step')")) == "Unavailable" and time.time() < end:
        pass
    return got != "Closed" and f"12 s after the job had closed, the guest still got {got}"


run(scenario)
