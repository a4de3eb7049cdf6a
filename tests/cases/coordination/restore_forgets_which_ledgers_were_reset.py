"""A retired ledger whose keys a reset took hands its tasks out again in a restored job.

Eleven of twelve nodes are lost, and then all but one of a restored job's seven. Each restored job
must find those names Lost that were so before, and no others unless it has had a reset itself.
In the control two nodes are lost each time.
"""

import os

from job import CONTROL, run
from losing import lose_and_reset
from retired_ledgers import reopen, retire_all

# Its size, and whether it has a reset. Sizes with a common factor would tend to lose the same keys.
LATER_JOBS = (5, False), (7, True), (12, False)


def scenario(job):
    ranks = job.ranks(12, copies=3)
    retire_all(ranks[0])
    lose_and_reset(job, ranks, range(1, 3 if CONTROL else 12))
    # Opening a ledger would write its lost keys again, so the snapshot comes first.
    save(job, "0")
    _, lost_before = reopen(ranks[0])
    for number, (size, has_reset) in enumerate(LATER_JOBS):
        job.kill_all()
        job.dir = f"{job.root}/job-{number}"
        ranks = job.ranks(size, copies=3, restore=f"{job.root}/{number}")
        if has_reset:
            lose_and_reset(job, ranks, range(1, 3 if CONTROL else size))
        save(job, str(number + 1))
        again, lost = reopen(ranks[0])
        if again:
            return f"a restored job of {size} ranks ran {again} retired ledgers again"
        has_lost_more = has_reset and not CONTROL
        if not (set(lost) > set(lost_before) if has_lost_more else lost == lost_before):
            return f"{len(lost_before)} names were Lost, and then {len(lost)} with {size} ranks"
        lost_before = lost
    assert bool(lost_before) != CONTROL, lost_before
    return not CONTROL and restores_with_damaged_list(job, f"{job.root}/{len(LATER_JOBS)}")


def save(job, name):
    code, said = job.tool("snapshot", f"{job.root}/{name}")
    assert code == 0, said


def restores_with_damaged_list(job, snapshot):
    job.kill_all()
    job.dir = f"{job.root}/last-job"
    path = f"{snapshot}/reset-ranges"
    os.truncate(path, os.path.getsize(path) - 1)
    said = job.spawn(0, 1, restore=snapshot).answer()
    return "reset-ranges" not in said and f"with a damaged list of ranges, open gave: {said}"


run(scenario)
