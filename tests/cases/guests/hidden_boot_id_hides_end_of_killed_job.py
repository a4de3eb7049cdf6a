"""Where /proc shows only processes, as under systemd's ProcSubset=pid, a guest never learns that all
ranks on its machine were killed. In release 0.6.0 it does.

Promise: the manual (a guest's calls end `Closed` if all ranks of a job on its machine were killed).
With --control all of /proc is mounted.
Needs: root, for mount namespaces.
"""

# Needs: root.

import time

from job import CONTROL, opened, run

MOUNT = f"mount -t proc {'' if CONTROL else '-o subset=pid'} proc /proc"
PREFIX = ["unshare", "--mount", "sh", "-c", MOUNT + ' && exec "$@"', "-"]
PATIENCE = 20


def scenario(job):
    ranks = opened([job.spawn(rank, 3, prefix=PREFIX) for rank in range(3)])
    (guest,) = opened([job.add(job.env(), prefix=PREFIX)])
    for rank in ranks:
        rank.kill()
    end = time.time() + PATIENCE
    while (got := guest("get", "key")) != "Closed" and time.time() < end:
        time.sleep(0.1)
    return got != "Closed" and f"after {PATIENCE} s its calls still end {got}"


run(scenario)
