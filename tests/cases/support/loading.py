"""Servers that restore a snapshot, from disks whose reads a case can delay or fail."""

import os

import compiled
from place import HOLDFAST, until

KEYS = 300
FILL = f"""
import holdfast, os
with holdfast.open(retry_for=60) as store:
    if store.rank == 0:
        for n in range({KEYS}):
            store.put(f"key/{{n}}", bytes(1000 if n % 10 else 200_000))
        store.snapshot(os.environ["ROOT"] + "/snapshot").wait()
"""
DISK = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int file, void* bytes, size_t size) {
  char link[40], path[1024] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/range-")) { ON_READ; }
  return syscall(SYS_read, file, bytes, size);
}
"""


def start_servers(place, size, on_read, **settings):
    """Saves KEYS keys, and starts servers that restore them. The last rank runs the C statement
    `on_read` before each read of a range's file."""
    first = place.run(size, FILL)
    assert first.wait(100) == 0, first.output()
    place.dir += "-restored"
    library = compiled.library(place.root + "/disk.so", DISK, "-DON_READ=" + on_read)
    preload = ["sh", "-c", f'LD_PRELOAD="$LD_PRELOAD {library}" exec "$@"', "-"]
    servers = [
        place.rank(
            rank,
            size,
            [*(preload if rank == size - 1 else []), HOLDFAST, "serve"],
            restore=place.root + "/snapshot",
            **settings,
        )
        for rank in range(size)
    ]
    until(lambda: os.path.exists(place.dir + "/holdfast.job"), "the job's start")
    return servers


def until_touched(place, name):
    """A statement for `on_read`."""
    return f'while (access("{place.root}/{name}", F_OK)) usleep(10000)'


def keys_served(place):
    code, text = place.tool("scan")
    return len(text.splitlines()) if code == 0 else 0
