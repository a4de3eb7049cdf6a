"""While the job's directory hangs, the job stops saving, though its snapshots are on a healthy disk.

Promise: docs/snapshots.md (the job saves every HOLDFAST_SNAPSHOT_EVERY seconds, here 1).
Control: the directory works.
"""

import time

from job import CONTROL, run
from outage import Outage
from place import until


def scenario(job):
    outage, saved = Outage(job), job.root + "/saved"
    ranks = job.launch(
        6, lambda rank: {"prefix": outage.prefix, "snapshot_dir": saved, "snapshot_every": 1}
    )

    def put(value):
        until(lambda: type(ranks[0]("put", "key", value.encode())) is int, "a put")

    def is_saved(value):
        return job.tool("get", "key", "--snapshot", saved) == (0, value)

    put("0")
    until(lambda: is_saved("0"), "the first save")
    if not CONTROL:
        outage.begin("hangs")
    for value in "123":
        put(value)
        end = time.monotonic() + 20
        while not is_saved(value):
            if time.monotonic() > end:
                return f"20 s after put {value} was acknowledged, no snapshot has it"
            time.sleep(0.2)
    return None


run(scenario)
