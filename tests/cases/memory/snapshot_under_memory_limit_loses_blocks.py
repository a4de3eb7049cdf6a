"""With no fault, a snapshot gets so many ranks killed by their memory limit that acknowledged blocks are lost.

Each of eight ranks has a cgroup with all the memory that docs/settings.md asks for: its budget, a tenth more and
200 MiB. They are filled to 78% with blocks. A snapshot begins on a slow disk, and each block is overwritten once.

Promise: docs/guarantees.md (an acknowledged write survives), and docs/settings.md.
Cause: that of bug 2095. The control saves no snapshot. It needs a C compiler and 9 GB.
"""

# Needs: root.

import os
import time
from pathlib import Path

import compiled
from job import opened
from lab import CONTROL, MiB, run, say, timed

RANKS, BUDGET, LIMIT, BLOCKS = 8, 768, 1072, 600  # MiB, and blocks of 4 MiB, coded 4+4.
groups = []

# Each rank writes the files of a snapshot at 5 MB/s.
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
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/range-")) usleep(size / 5);
  }
  return syscall(SYS_write, file, bytes, size);
}
"""


def write_share(store):
    value = os.urandom(4 * MiB)
    return all(
        timed(store.put, f"block/{n}", n.to_bytes(8, "little") + value[8:])[0] == "ok"
        for n in range(store.rank, BLOCKS, RANKS)
    )


def limit(rank):
    """A memory cgroup for one rank, below the one that this script is in, so that its limits still hold."""
    own = dict(
        line.strip().split(":", 2)[1:]
        for line in Path("/proc/self/cgroup").read_text().splitlines()
    )
    parent, knob = (
        ("/sys/fs/cgroup/memory" + own["memory"], "memory.limit_in_bytes")
        if "memory" in own
        else ("/sys/fs/cgroup" + own[""], "memory.max")
    )
    group = f"{parent}/{os.environ.get('CGROUP_PREFIX', 'holdfast-test')}-{rank.process.pid}"
    os.mkdir(group)
    groups.append(group)
    for name, value in ((knob, LIMIT * MiB), ("cgroup.procs", rank.process.pid)):
        with open(f"{group}/{name}", "w") as file:
            file.write(str(value))


def write_all(ranks):
    for rank in ranks:
        rank.start(write_share)
    return [rank.answer() for rank in ranks]


def scenario(job):
    job.size, job.per_node, job.domains = RANKS, 1, 4
    job.settings = {"memory": f"{BUDGET}MiB", "retry_for": 10}
    os.environ["LD_PRELOAD"] = compiled.library(job.root + "/slow_disk.so", SLOW_DISK)
    ranks = []
    for number in range(RANKS):
        ranks.append(job.spawn(number))
        limit(ranks[-1])
    del os.environ["LD_PRELOAD"]
    assert write_all(opened(ranks)) == [True] * RANKS
    job.until_safe(RANKS)
    if not CONTROL:
        ranks[0].must(f"saving = store.snapshot('{job.root}/saved')")
        time.sleep(1)
    say("the overwrites succeeded:", write_all(ranks))
    time.sleep(1)
    killed = sum(rank.process.poll() == -9 for rank in ranks)
    if killed > 4:
        return f"the kernel killed {killed} of {RANKS} ranks, and a block outlives only 4"


if __name__ == "__main__":
    try:
        run(scenario)
    finally:
        for group in groups:
            os.rmdir(group)
