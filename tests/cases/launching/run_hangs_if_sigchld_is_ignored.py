"""`run` never ends, and restarts no rank, if its parent ignores SIGCHLD.

Daemons and workflow managers ignore it to leave no zombies, and their children inherit that.

Promise: docs/command.md (`run` exits with the code of the first rank that failed).
Control: the signal has its default action.
"""

import glob
import subprocess

from saving import CONTROL, HOLDFAST, main, until

RANK = 'touch "$ROOT/ended-$HOLDFAST_RANK"; exit 7'


def scenario(place):
    parent = ["env", "--default-signal=CHLD" if CONTROL else "--ignore-signal=CHLD"]
    job = place.start([*parent, HOLDFAST, "run", "--nodes", "3", "--", "sh", "-c", RANK])
    until(lambda: len(glob.glob(place.root + "/ended-*")) == 3, "the ranks to end")
    try:
        code = job.wait(15)
    except subprocess.TimeoutExpired:
        return "all ranks have exited with 7, and `run` is still waiting for them"
    return code != 7 and f"all ranks have exited with 7, and `run` with {code}"


main(scenario)
