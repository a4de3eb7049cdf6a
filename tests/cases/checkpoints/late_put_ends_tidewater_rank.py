"""A rank of the Tidewater example pauses just before a put, while the others go several steps on. Its
put is then refused, and it exits with 1.

With --control nobody pauses.
"""

import tempfile

from compiled import job, library
from place import BUILD, CONTROL, verdict

PAUSE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <holdfast/checkpoints.h>
#include <stdlib.h>
holdfast_result holdfast_checkpoints_put(holdfast_checkpoints* saved, int64_t step, int64_t part,
                                         const struct holdfast_array* array) {
  static int has_paused;
  if (atoi(getenv("HOLDFAST_RANK")) == 3 && !has_paused++) {
    system("kill -STOP $PPID; sleep 12; kill -CONT $PPID");
  }
  typeof(holdfast_checkpoints_put)* put = dlsym(RTLD_NEXT, __func__);
  return put(saved, step, part, array);
}
"""

with tempfile.TemporaryDirectory() as folder:
    pause = "" if CONTROL else library(folder + "/pause.so", PAUSE, "-Iinclude")
    got = job(6, "env", f"LD_PRELOAD={pause}", BUILD + "/bin/tidewater", "12", "30", "0.5")
print(got)
verdict((got[0] != 0 or "forecast" not in got[1]) and "the example did not end well")
