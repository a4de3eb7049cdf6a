"""`run` exits with 0, though a rank was killed after its `close` and so never wrote its results.

The job's directory is slow, so its record says only later that the job has ended. With --control it
is not slow. Needs a C compiler.
"""

import sys
import tempfile

from compiled import job, library
from place import CONTROL, verdict

SLOW = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
int rename(const char* from, const char* to) {
  if (strstr(to, "holdfast.job")) usleep(400000);
  return ((typeof(rename)*)dlsym(RTLD_NEXT, "rename"))(from, to);
}
"""
PROGRAM = """
import os, holdfast
with holdfast.open() as store:
    store.barrier("all", 20)
if os.environ["HOLDFAST_RANK"] == "7":
    os.kill(os.getpid(), 9)
"""

with tempfile.TemporaryDirectory() as folder:
    slow = "" if CONTROL else library(folder + "/slow.so", SLOW)
    program = ["env", f"LD_PRELOAD={slow}", sys.executable, "-c", PROGRAM]
    for more in [], ["--respawn"]:
        code, _, said = job(3, *program, options=["--ranks-per-node=4", *more], storers=2)
        if code != 137:
            verdict(f"with {more} the job ended with {code}: {said}")
verdict(None)
