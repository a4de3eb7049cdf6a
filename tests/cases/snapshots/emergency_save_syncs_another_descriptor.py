"""An emergency save reports success while BeeGFS's servers still have its files only in memory.

BeeGFS syncs only what was written through the descriptor that is named. A preloaded library stands
in for that: it notes each file that is written, and each that is synced by its writer's descriptor.
The power cut then empties the others. The control makes an ordinary save.
"""

import glob
import os
from pathlib import Path

import compiled
from block_store import fault_in, preloading, save, serve
from saving import CONTROL, main

SESSIONS = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void note(const char* what, int file) {
  char link[40], path[1024] = "";
  struct stat status;
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) <= 0 || !strstr(path, "/snapshot-")) return;
  if ((fcntl(file, F_GETFL) & O_ACCMODE) == O_RDONLY || fstat(file, &status) != 0) return;
  snprintf(path, sizeof path, "%s/%s-%lu", getenv("ROOT"), what, status.st_ino);
  close(open(path, O_CREAT | O_WRONLY, 0600));
}
ssize_t write(int file, const void* bytes, size_t size) {
  note("written", file);
  return syscall(SYS_write, file, bytes, size);
}
int fsync(int file) {
  note("synced", file);
  return syscall(SYS_fsync, file);
}
"""


def scenario(place):
    disk = preloading(compiled.library(place.root + "/sessions.so", SESSIONS))
    serve(place, disk)
    save(place, *([] if CONTROL else ["--hasty"]), prefix=disk)
    files = {os.stat(path).st_ino: path for path in glob.glob(place.saved + "/snapshot-*/*")}
    assert all(place.has(f"written-{inode}") for inode in files)
    unsynced = [Path(path) for inode, path in files.items() if not place.has(f"synced-{inode}")]
    print(len(unsynced), "of", len(files), "files are not synced")
    for path in unsynced:
        path.write_bytes(b"")
    return fault_in(place.saved) or (unsynced and f"the power cut has emptied {unsynced}")


main(scenario)
