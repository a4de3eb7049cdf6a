"""One rank that has restarted with less memory stops the repair of blocks for good.

One of sixteen ranks crashes, and restarts on a smaller spare. The job is SAFE again, and then loses a domain.
The others have room for all blocks many times over, and repair them if that rank has stayed down.

Promise: docs/recovery.md (a job handles the failure of one domain by itself), and a restart never weakens
the job. With whole copies, repair passes a full rank over.
Cause (read): choose_code in src/protocol/kademlia/codes.cpp makes every rank that is up a keeper, and Scatter::on in
src/protocol/coding/scatter.cpp ended a rewrite at the first keeper that is full. The control restarts no rank.
"""

import os
import time

from job import opened
from lab import CONTROL, MiB, run, say, timed

RANKS, BLOCKS, SPARE, DOMAIN = 16, 256, 2, [3, 7, 11, 15]


def write(store):
    return {timed(store.put, f"block/{n}", os.urandom(MiB // 2))[0] for n in range(BLOCKS)}


def scenario(job):
    ranks = job.launch(RANKS, memory="256MiB", retry_for=30)
    assert ranks[0](write) == {"ok"}
    ranks[SPARE].kill()
    if not CONTROL:
        opened([job.spawn(SPARE, memory="3MiB")])
    job.until_safe(RANKS - 1 if CONTROL else RANKS)
    for rank in DOMAIN:
        ranks[rank].kill()
    end = time.monotonic() + 25
    while (status := job.status())["verdict"] != "safe":
        if time.monotonic() > end:
            say(status["memory"])
            unsafe = status["blocks"]["unsafe"]
            assert unsafe > 0, status
            return f"after 25 s, {unsafe} of {BLOCKS} blocks are still unsafe"
    say("all blocks are safe")


if __name__ == "__main__":
    run(scenario)
