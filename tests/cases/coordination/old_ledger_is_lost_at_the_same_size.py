"""A ledger of the first release cannot be opened once a reset takes its header, if its pages fit
several sizes. With --control this build begins the ledgers.
"""

import shutil
import time

from job import CONTROL, run

SAMPLE = (
    "tests/cases/coordination/old_ledgers.tar.xz"  # A snapshot of 8 ranks of e3f1ec6 after BEGIN.
)
BEGIN = """
for n in range(30):
    for count, task in enumerate(store.ledger(f'cycle/{n}', 96)):
        task.finish(b'%d' % task.index)
        if count == 1: break"""
END = """
ledger = store.ledger('cycle/%d', 96)
for task in ledger: task.finish(b'%%d' %% task.index)
sum(ledger.result(n) == b'%%d' %% n for n in range(96))"""


def scenario(job):
    if CONTROL:
        ranks = job.ranks(8)
        ranks[0].must(BEGIN)
    else:
        shutil.unpack_archive(SAMPLE, job.root + "/saved")
        ranks = job.ranks(8, restore=job.root + "/saved")
    worker = job.guest()
    dead = job.holders("key")
    for r in dead:
        ranks[r].pause()
    for r in dead:
        ranks[r].kill()
    time.sleep(3)
    named = ",".join(map(str, dead))
    assert job.tool("recover", "--dead-ranks", named, "--reset-lost", "--accept-old-values")[0] == 0
    time.sleep(1.5)
    bad = [got for n in range(30) if (got := worker(END % n)) != 96]
    return bad and f"{len(bad)} of 30 ledgers ended {set(bad)}"


run(scenario)
