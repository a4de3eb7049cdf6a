"""Overwrites of blocks take a restarted rank to many times its budget, if that is smaller than the others'.

One of eight ranks crashes, and restarts with less memory, as on a smaller spare. The job is SAFE again, and
then overwrites each of its blocks once.

Promise: docs/settings.md (only the repair of an unavailable range exceeds the budget, by as much again).
Cause (read): Keeper::fits in src/protocol/coding/keeper.cpp gave an overwrite credit for the fragment that it
replaced, though this keeper had no fragment of the old block. The control puts new keys instead.
"""

import collections
import os
import time

from job import opened
from lab import CONTROL, MiB, run, say, timed

RANKS, BLOCKS, SPARE_MIB = 8, 64, 12  # Blocks of 4 MiB, coded 4+4.


def write(store, prefix):
    rest = bytes(4 * MiB - 8)
    endings = (timed(store.put, f"{prefix}{n}", os.urandom(8) + rest)[0] for n in range(BLOCKS))
    return dict(collections.Counter(endings))


def scenario(job):
    ranks = job.launch(RANKS, memory="256MiB", retry_for=30)
    assert ranks[0](write, "block/") == {"ok": BLOCKS}
    ranks[-1].kill()
    (spare,) = opened([job.spawn(RANKS - 1, memory=f"{SPARE_MIB}MiB")])
    job.until_safe(RANKS)
    before = spare.mib()
    puts = ranks[0](write, "other/" if CONTROL else "block/")
    time.sleep(3)  # For a second or two, `status` leaves out what keepers expect to free.
    ratio = job.until_safe(RANKS)["memory"]["fullest_rank_ratio"]
    say(f"puts {puts}; the fullest rank uses {ratio:.0%} of its budget")
    if ratio > 2:
        grown = spare.mib() - before
        return f"a rank uses {ratio:.0%} of its {SPARE_MIB} MiB, and has grown by {grown} MiB"


if __name__ == "__main__":
    run(scenario)
