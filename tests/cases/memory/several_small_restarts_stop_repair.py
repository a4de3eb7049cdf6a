"""Ranks that have restarted with less memory stop repair, if they are more than a block's code can spare.

Three of twelve ranks crash in turn, and restart on smaller spares. The others have room for all blocks many
times over. The job must become safe, and take an overwrite of each block within every rank's budget.

Promise: a restart never weakens the job, and a write that takes no more room always fits.
In the control they restart with as much memory as before.
"""

import os
import time

from job import opened
from lab import CONTROL, MiB, run, timed

RANKS, BLOCKS, SPARES = 12, 128, [1, 2, 3]


def write(store):
    return {timed(store.put, f"block/{n}", os.urandom(MiB // 2))[0] for n in range(BLOCKS)}


def scenario(job):
    writer, *_ = ranks = job.launch(RANKS, memory="256MiB", retry_for=30)
    assert writer(write) == {"ok"}
    for spare in SPARES:
        ranks[spare].kill()
        opened([job.spawn(spare, memory="256MiB" if CONTROL else "3MiB")])
    end = time.monotonic() + 60
    while (status := job.status())["verdict"] != "safe":
        if time.monotonic() > end:
            return f"after 60 s, {status['blocks']['unsafe']} blocks are still unsafe"
    if (endings := writer(write)) != {"ok"}:
        return f"overwrites ended {endings}"
    time.sleep(3)  # Until `status` no longer leaves out what keepers expect to free.
    ratio = job.until_safe(RANKS)["memory"]["fullest_rank_ratio"]
    return ratio > 1.1 and f"a rank uses {ratio:.0%} of its budget"


if __name__ == "__main__":
    run(scenario)
