"""`serve --stop` exits with 0 before any last snapshot is begun, if one node's file system stalls for 3 s.

A script that ends then, or archives the series, loses all since the snapshot before.

Promise: docs/command.md: `--stop` "closes the job, and fails if its last snapshot does".
Control: the file system does not stall.
"""

import os
import subprocess
import time

import compiled
from saving import CONTROL, HOLDFAST, main, until

# Nothing in HOLDFAST_DIR can be opened while the file STALL exists.
STALLING = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stall(const char* path) {
  while (strstr(path, getenv("HOLDFAST_DIR")) && access(STALL, F_OK) == 0) usleep(10000);
}
int openat(int at, const char* path, int flags, int mode) {
  stall(path);
  return syscall(SYS_openat, at, path, flags, mode);
}
int open(const char* path, int flags, int mode) { return openat(-100, path, flags, mode); }
void* opendir(const char* path) {
  stall(path);
  return ((void* (*)(const char*))dlsym(RTLD_NEXT, "opendir"))(path);
}
"""


def scenario(place):
    library = compiled.library(place.root + "/stall.so", STALLING, f'-DSTALL="{place.root}/stall"')
    preload = ["sh", "-c", f'LD_PRELOAD="$LD_PRELOAD {library}" exec "$@"', "-"]
    for rank in range(6):
        place.rank(rank, 6, [*(preload if rank == 5 else []), HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "result", "acknowledged")[0] == 0, "a put")
    time.sleep(0.5)
    if not CONTROL:
        place.touch("stall")
    time.sleep(0.5)
    stop = place.start([HOLDFAST, "serve", "--stop"])
    try:
        stop.wait(8)
    except subprocess.TimeoutExpired:
        os.remove(place.root + "/stall")
    return stop.wait(60) == 0 and not place.listing() and "--stop succeeded, and nothing is saved"


main(scenario)
