"""The demo fails if it looks for its job before any rank has begun to open it."""

import signal
import subprocess
import tempfile

import compiled
from place import CONTROL, HOLDFAST, environment, verdict

LATE_RANKS = """
#include <stdlib.h>
#include <unistd.h>
__attribute__((constructor)) static void linger(void) { if (getenv("HOLDFAST_RANK")) sleep(1); }
"""

with tempfile.TemporaryDirectory() as folder:
    library = "" if CONTROL else compiled.library(folder + "/late.so", LATE_RANKS)
    demo = subprocess.Popen(
        [HOLDFAST, "demo", "--json"],
        env={**environment(), "LD_PRELOAD": library},
        stderr=subprocess.PIPE,
        text=True,
    )
    try:
        demo.wait(3)
    except subprocess.TimeoutExpired:
        demo.send_signal(signal.SIGINT)
    errors = demo.communicate()[1]
print(errors)
verdict("no job has started" in errors and "the demo did not wait for its ranks")
