"""If one rank dies while the job's directory gives errors, `run` kills all others, and the store is lost.

Promise: an acknowledged put survives a crash, and docs/command.md (`run` carries on when ranks die).
Control: the directory works. With --respawn, `run` has that option.
"""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

from outage import Outage
from saving import CONTROL, HOLDFAST, main, until

RANK = ["sh", "-c", 'echo $$ >"$ROOT/pid-$HOLDFAST_RANK"; exec "$0" serve', HOLDFAST]


def scenario(place):
    outage = Outage(place)
    options = ["--respawn"] * ("--respawn" in sys.argv)
    job = place.start([*outage.prefix, HOLDFAST, "run", "--nodes", "6", *options, "--", *RANK])
    until(lambda: place.tool("put", "key", "value")[0] == 0, "the job")
    place.until_safe(6)
    if not CONTROL:
        outage.begin("fails")
    os.kill(int(Path(place.root, "pid-2").read_text()), signal.SIGKILL)
    until(lambda: "rank 2 died" in job.output() or job.poll() is not None, "`run` to notice")
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.wait(8)
    if not CONTROL:
        outage.end()
    if job.poll() is not None:
        return f"`run` has ended: {job.output().splitlines()[-1]}\n{place.tool('get', 'key')[1]}"
    until(lambda: place.tool("get", "key") == (0, "value"), "the key")
    return None


main(scenario)
