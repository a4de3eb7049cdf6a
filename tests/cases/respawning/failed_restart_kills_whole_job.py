"""If `run --respawn` cannot start a rank again, it kills all other ranks, and the store is lost.

The program is being rebuilt, so its file is gone for a moment, and then one rank crashes.

Promise: an acknowledged put survives a crash, and docs/command.md (`run` carries on when ranks die).
Control: the file stays.
"""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

from saving import CONTROL, HOLDFAST, main, until

MODEL = f'#!/bin/sh\necho $$ >"$ROOT/pid-$HOLDFAST_RANK"\nexec "{HOLDFAST}" serve\n'


def scenario(place):
    model = Path(place.root, "model")
    model.write_text(MODEL)
    model.chmod(0o700)
    job = place.start([HOLDFAST, "run", "--nodes", "6", "--respawn", "--", model])
    until(lambda: place.tool("put", "key", "value")[0] == 0, "the job")
    place.until_safe(6)
    if not CONTROL:
        model.unlink()
    os.kill(int(Path(place.root, "pid-2").read_text()), signal.SIGKILL)
    until(lambda: "rank 2 died" in job.output(), "`run` to notice")
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.wait(8)
    if job.poll() is not None:
        return f"`run` has ended: {job.output().splitlines()[-1]}\n{place.tool('get', 'key')[1]}"
    until(lambda: place.tool("get", "key") == (0, "value"), "the key")
    return None


main(scenario)
