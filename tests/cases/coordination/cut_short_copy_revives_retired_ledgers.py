"""A copy of a snapshot that lacks its last file passes for whole, and retired ledgers run again.

A job has had `recover --reset-lost`, and saves a snapshot. A copy of it is cut short (a full quota, a
broken connection) just before its last file. rsync, `cp -r *` and `tar --sort=name` go by name, and the
last name is `reset-ranges`. A job is restored from the copy with no complaint. It then hands out the
tasks of retired ledgers again, and `finish` is true for them a second time. From the whole snapshot,
opening those names is `Lost`. Every later snapshot of that job has forgotten the reset's ranges too.

Promise: V9 (a snapshot with a missing, short or damaged file fails `open`), and L5 (after `retire`
nothing is claimed or finished, even after a reset).
Cause: the manifest does not list `reset-ranges`, and `read_reset_ranges` (src/snapshot/format.cpp) takes
its absence for "no range was reset", even in format 2 and beside a `reset` that tells of one.
In the control the copy is finished.
Needs: nothing.
"""

import os
import shutil

from job import CONTROL, run
from losing import lose_and_reset
from retired_ledgers import reopen, retire_all


def scenario(job):
    ranks = job.ranks(12, copies=3)
    retire_all(ranks[0])
    lose_and_reset(job, ranks, range(1, 12))
    saved, copy = job.root + "/saved", job.root + "/copy"
    code, said = job.tool("snapshot", saved)
    assert code == 0, said
    job.kill_all()

    names = sorted(os.listdir(saved))
    os.mkdir(copy)
    for name in names if CONTROL else names[:-1]:
        shutil.copy(f"{saved}/{name}", copy)
    print("not copied:", set(names) - set(os.listdir(copy)))

    job.dir = job.root + "/next"
    ranks = [job.spawn(rank, 5, restore=copy, log="off") for rank in range(5)]
    if (said := [rank.answer() for rank in ranks]) != ["open"] * 5:
        assert not CONTROL and str(said[0]).startswith("open failed"), said
        return None
    again, _ = reopen(job.guest())
    return (
        again and f"the job was restored from the short copy, and ran {again} retired ledgers again"
    )


run(scenario)
