"""After the loss of a domain, a snapshot that can no longer succeed keeps blocks unsafe and keys unwritable.

Sixteen ranks hold blocks that fit after the loss of a domain. A snapshot begins on a slow disk, and the job
overwrites each block once. Then a domain dies, with the cuts of its four ranges, so the snapshot must begin again.
But the other ranges go on writing their files to the end, and their keepers hold the old fragments meanwhile. For
that long repair has no room: blocks stay unsafe, and new keys and overwrites of the same size end Full.

Promise: docs/guarantees.md (every key is writable within 30 s), docs/snapshots.md (a snapshot
begins again if a rank fails), and docs/settings.md (the last fifth of the budget is for repair
too).
The control saves no snapshot. It needs a C compiler, for the slow disk.
"""

import os
import time

import compiled
from lab import CONTROL, MiB, run, say, timed

BLOCKS = 560  # Of 1 MiB. They fill 44% of the budgets, and 73% once a domain is lost.

# Each rank writes the files of a snapshot at 0.5 MB/s.
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int file, const void* bytes, size_t size) {
  char link[40], path[1024] = "";
  if (size > 65536) {
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/range-")) usleep(size * 2);
  }
  return syscall(SYS_write, file, bytes, size);
}
"""


def write(store, prefix, count, size):
    results = [timed(store.put, f"{prefix}/{n}", os.urandom(size))[0] for n in range(count)]
    return {how: results.count(how) for how in set(results)}


def scenario(job):
    os.environ["LD_PRELOAD"] = compiled.library(job.root + "/slow_disk.so", SLOW_DISK)
    ranks = job.launch(16, memory="128MiB", retry_for=20)
    del os.environ["LD_PRELOAD"]
    assert (puts := ranks[0](write, "block", BLOCKS, MiB)) == {"ok": BLOCKS}, puts
    if not CONTROL:
        ranks[0].must(f"saving = store.snapshot('{job.root}/saved')")
        time.sleep(1)
    say("overwrites:", ranks[0](write, "block", BLOCKS, MiB))
    for rank in ranks[3::4]:
        rank.kill()
    time.sleep(35)
    status = job.status()
    small, same = ranks[0](write, "small", 40, 10), ranks[0](write, "block", 40, MiB)
    say(status["verdict"], status["blocks"], status["memory"])
    if status["blocks"]["unsafe"] or "Full" in small or "Full" in same:
        return (
            f"35 s after the loss, {status['blocks']['unsafe']} of {BLOCKS} blocks are unsafe; "
            f"new small keys end {small}, and overwrites {same}"
        )


if __name__ == "__main__":
    run(scenario)
