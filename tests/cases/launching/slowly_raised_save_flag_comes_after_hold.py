"""The flag that announces the emergency save takes over 2 s to create, so the other ranks die.

A preloaded library stands in for a busy file server: creating a flag takes 5 s. In the control the
server is quick.
"""

# Needs: slurm.

import tempfile

import compiled
from sealed_save import WRITES_ONCE, set_down_under
from slurm import CONTROL

BUSY_SERVER = r"""
#define _GNU_SOURCE
#include <linux/fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open(const char* path, int flags, unsigned mode) {
  const int is_flag = strstr(path, "/launch-1-0/") && (flags & O_EXCL) && !strstr(path, "/term.");
  if (is_flag && access("slow", F_OK) == 0) sleep(SECONDS);
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""

with tempfile.TemporaryDirectory() as folder:
    seconds = 0 if CONTROL else 5
    server = compiled.library(folder + "/busy.so", BUSY_SERVER, f"-DSECONDS={seconds}")
    set_down_under(WRITES_ONCE, 7, nodes=7, preload=server)
