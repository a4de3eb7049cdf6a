"""Once a node's first rank has died, a second job on that node takes a healthy job's emptied directory.

Commands then get "not found" for acknowledged keys. Promise: docs/startup.md: `open` starts anew
only over a job that has ended. In the control it is the node's last rank that has died.
"""

import subprocess

from job import CONTROL, run


def scenario(job):
    ranks = job.launch(6, lambda rank: {"node": "host"})
    assert job.tool("put", "key", "acknowledged")[0] == 0
    ranks[5 if CONTROL else 0].kill()
    job.until_safe(5)
    second = job.spawn(0, 1, node="host", waits=True, timeout=10)
    second.must("pass")
    subprocess.run(["find", job.dir, "-mindepth", "1", "-delete"])
    if second("open") != "open":
        return None
    return job.tool("get", "key")[0] == 2 and "the job's directory leads to an empty store"


run(scenario)
