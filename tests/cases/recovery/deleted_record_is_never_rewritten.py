"""If holdfast.job is deleted, a live job never writes it again, and is cut off from restarts and
tools for good.
"""

import os
import sys
import time

from job import run

CONTROL = "--control" in sys.argv  # The file is not deleted.
SIZE = 6


def scenario(job):
    ranks = job.launch(SIZE, lambda r: {"log": "off"})
    assert isinstance(ranks[0]("put", "key", b"v"), int)
    if not CONTROL:
        os.remove(job.dir + "/holdfast.job")
    ranks[3].kill()
    time.sleep(5)
    print("5 s after rank 3 crashed, the directory has", sorted(os.listdir(job.dir)))
    opened = job.spawn(3, SIZE, "n3", log="off", timeout=10).answer()
    print("rank 3's restart:", opened)
    print("status:", job.tool("status")[1].splitlines()[0])
    assert ranks[0]("get", "key")[0] == b"v"
    if opened != "open":
        return "the job runs on, but no restart and no tool can reach it any more"


run(scenario)
