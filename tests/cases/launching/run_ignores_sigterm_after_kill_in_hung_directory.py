"""While the job's directory hangs, `run` no longer passes SIGTERM on once a rank has been killed.

The ranks are servers, and their snapshots are on a healthy disk. The kill that follows finds the job unsaved.

Promise: docs/command.md (Ctrl-C reaches every rank; SIGTERM to all ranks closes the job).
Control: no rank is killed. With --second, another was killed before the directory hung. With --respawn, `run` has that option.
"""

# Expected to fail in some runs: bug 3542.

import os
import signal
import sys
import time
from pathlib import Path

from outage import Outage
from saving import CONTROL, HOLDFAST, main, until

KILL_WAIT = 30
SERVE = f"echo $$ >$ROOT/pid$HOLDFAST_RANK; exec {HOLDFAST} serve"


def scenario(place):
    outage = Outage(place)
    run = [HOLDFAST, "run", "--quiet", "--nodes", "6", "--dir", place.dir]
    run += ["--respawn"] * ("--respawn" in sys.argv)
    job = place.start([*outage.prefix, *run, "--", "sh", "-c", SERVE], **place.saving())

    def kill(rank):
        os.kill(int(Path(place.root, f"pid{rank}").read_text()), signal.SIGKILL)

    until(lambda: place.tool("put", "key", "value")[0] == 0, "the job")
    place.until_safe(6)
    if "--second" in sys.argv:
        kill(5)
        place.until_safe(5)
    time.sleep(3)
    outage.begin("hangs")
    try:
        if not CONTROL:
            kill(4)
        time.sleep(3)
        job.terminate()
        end = time.monotonic() + KILL_WAIT
        while time.monotonic() < end:
            if place.tool("get", "key", "--snapshot", place.saved) == (0, "value"):
                return None
            if job.poll() is not None:  # It has passed the signal on.
                print("`run` has ended with", job.returncode, job.output())
                return None
            time.sleep(0.2)
        return f"{KILL_WAIT} s after SIGTERM, `run` is still there, and no snapshot has the key"
    finally:
        outage.end()


main(scenario)
