"""Slurm signals the ranks itself, and their handlers call `_exit` before a slow task traces them.

Each task takes SIGTERM 3 s late, and in the control at once.
"""

# Needs: slurm.

import tempfile

import compiled
from sealed_save import ENDS_IN_HANDLER, set_down_under
from slurm import CONTROL

SLOW = """
#define _GNU_SOURCE
#include <dlfcn.h>
int sigtimedwait(void* signals, void* info, void* time) {
  int number = ((int (*)())dlsym(RTLD_NEXT, "sigtimedwait"))(signals, info, time);
  if (number == 15) sleep(3);
  return number;
}
"""
with tempfile.TemporaryDirectory() as folder:
    set_down_under(
        ENDS_IN_HANDLER.format(pause=0, ending="os._exit(0)"),
        5,
        settings=["ProctrackType=proctrack/linuxproc"],
        preload="" if CONTROL else compiled.library(folder + "/slow.so", SLOW),
    )
