"""`status --watch` on a login node never ends if the job is killed, though every port refuses it.

Promise: docs/command.md, "`--watch` repeats that until the job ends". Release 0.6.0 exits with 1.
With --control the watcher is on the job's machine.
Needs: root.
"""

# Needs: root.

import subprocess

from job import CONTROL, opened, run
from machines import Machines
from place import HOLDFAST

PATIENCE = 45


def scenario(job):
    machines = Machines(job)
    ranks = opened(
        [machines.spawn(rank, 3, "n", node=f"n{rank}", address="10.91.1.1") for rank in range(3)]
    )
    command = [*machines.inside("n") * CONTROL, HOLDFAST, "status", "--watch", "--interval", "0.2"]
    watcher = subprocess.Popen(command, env=job.env(), stdout=subprocess.PIPE)
    job.all.append(watcher)
    assert watcher.stdout.readline()
    for rank in ranks:
        rank.kill()
    try:
        watcher.communicate(timeout=PATIENCE)
    except subprocess.TimeoutExpired:
        return f"it still runs {PATIENCE} s after the job's end"
    return watcher.returncode == 0 and "it exits with 0"


run(scenario)
