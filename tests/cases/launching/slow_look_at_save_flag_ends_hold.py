"""A task's look at the noticeboard takes over 2 s, so its ranks die during the emergency save.

A preloaded library stands in for a busy file server: asking for a flag takes 1 s. The save takes
6 s. In the control the server is quick.
"""

# Needs: slurm.

import tempfile

import compiled
from sealed_save import WRITES_ONCE, set_down_under
from slurm import CONTROL

BUSY_SERVER = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int stat(const char* path, struct stat* status) {
  const int is_flag = strstr(path, "/launch-1-0/") && !strstr(path, "/roster");
  if (is_flag && access("slow", F_OK) == 0) sleep(SECONDS);
  return syscall(SYS_newfstatat, AT_FDCWD, path, status, 0);
}
"""

with tempfile.TemporaryDirectory() as folder:
    server = compiled.library(folder + "/busy.so", BUSY_SERVER, f"-DSECONDS={int(not CONTROL)}")
    set_down_under(WRITES_ONCE, 6, write_seconds=6, preload=server)
