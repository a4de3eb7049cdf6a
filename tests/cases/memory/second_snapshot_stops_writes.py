"""If two snapshots overlap in a rather full store, puts stop for as long as a whole save takes.

Eight nodes are three quarters full of blocks, which one writer overwrites in turn. The disk is slow.

Promise: docs/snapshots.md (overwritten values stay until they are saved, and writes wait for the disk).
The control saves one snapshot, and puts then go at the disk's pace. It needs a C compiler, for that disk.
"""

import os

from lab import CONTROL, MiB, put, run, say
from slow_disk import slow_writes

LONGEST_SECONDS = 5


def fill(store):
    count = 0
    while put(store, f"block/{count}", MiB)[0] == "ok":
        count += 1
    kept = count * 15 // 16
    for number in range(kept, count):
        store.erase(f"block/{number}")
    return kept


def overwrite_while_saving(store, count, directories):
    """Gives the seconds of the slowest put."""
    saves = [store.snapshot(directory) for directory in directories]
    number = slowest = 0
    while slowest < LONGEST_SECONDS and not all(save.done() for save in saves):
        how, took = put(store, f"block/{number % count}", MiB)
        assert how == "ok", how
        number, slowest = number + 1, max(slowest, took)
    return slowest


def scenario(job):
    os.environ["LD_PRELOAD"] = slow_writes(job)
    ranks = job.launch(8, memory="128MiB", retry_for=60)
    del os.environ["LD_PRELOAD"]
    directories = [f"{job.root}/saved{n}" for n in range(1 if CONTROL else 2)]
    slowest = ranks[0](overwrite_while_saving, ranks[0](fill), directories)
    say(result := f"the slowest put took {slowest} s")
    return slowest >= LONGEST_SECONDS and result


if __name__ == "__main__":
    run(scenario)
