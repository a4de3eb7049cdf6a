"""`holdfast status --watch` and `holdfast top` exit with 1 when the job is silent for 2 s.

The job was only paused, as by `scontrol suspend` or a cut of the watcher's own link, and carries on.
The watcher is gone from then on, so whatever reads its lines hears of no later trouble.

Promise: docs/command.md, "`--watch` repeats that until the job ends" (docs/command.md).
The case pauses all ranks for 5 s. The control pauses only one.
Needs: nothing.
"""

import subprocess
import time

from job import CONTROL, run
from place import HOLDFAST


def scenario(job):
    ranks = job.launch(5, lambda rank: {"log": "off"})
    watch = subprocess.Popen(
        [HOLDFAST, "status", "--watch", "--json"], env=job.env(), stdout=subprocess.PIPE, text=True
    )
    job.all.append(watch)
    assert '"safe"' in watch.stdout.readline()
    paused = ranks[:1] if CONTROL else ranks
    for rank in paused:
        rank.pause()
    time.sleep(5)
    for rank in paused:
        rank.resume()
    time.sleep(2)
    job.until_safe(5)
    code = watch.poll()
    return code is not None and f"the job runs and is safe, and the watch has ended with {code}"


run(scenario)
