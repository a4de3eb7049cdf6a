"""A library to preload, which makes the files of snapshots slow to sync."""

import compiled

SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  char link[40], path[1024] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/range-")) { ON_SYNC; }
  return syscall(SYS_fsync, file);
}
"""


def on_sync(place, statement):
    """Gives the words to put before a command, so that it runs the C `statement` before it syncs
    a range's `file`."""
    library = compiled.library(place.root + "/slow_disk.so", SOURCE, "-DON_SYNC=" + statement)
    return ["sh", "-c", f'LD_PRELOAD="$LD_PRELOAD {library}" exec "$@"', "-"]
