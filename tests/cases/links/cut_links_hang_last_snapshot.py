"""After the loss of a domain, bad links keep a job from its last snapshot, and `close` hangs.

Twelve nodes in three domains hold blocks. One domain is killed, two links are cut, and a third resets.

Promise: docs/recovery.md (bad links are routed around), docs/snapshots.md (a job saves itself as it closes).
--control spoils no link.
"""

# Needs: root.

import os
import random
import time

from cuts import DROP, RESET, spoil
from lab import CONTROL, MiB, run, say, timed

KEYS = [f"block/{number}" for number in range(48)]
PATIENCE = 60


def write(store):
    return {timed(store.put, key, random.Random(key).randbytes(MiB))[0] for key in KEYS}


def scenario(job):
    series = job.root + "/series"
    ranks = job.launch(12, domains=3, wired=True, memory="1GiB", snapshot_dir=series, retry_for=20)
    assert ranks[0](write) == {"ok"}
    for rank in ranks[2::3]:
        rank.process.kill()
    for link in [] if CONTROL else [(0, 6, DROP), (1, 7, DROP), (0, 7, RESET)]:
        spoil(job, *link)
    left = [rank for rank in ranks if rank not in ranks[2::3]]
    for rank in left:
        rank.start("store.close()")
    end = time.monotonic() + PATIENCE
    got = [rank.answer(max(end - time.monotonic(), 0.1)) for rank in left]
    say(got, os.listdir(series))
    return any(got) and f"close gave {got}"


if __name__ == "__main__":
    run(scenario)
