"""A ledger that 0.6.0 made is erased while its workers are busy. They go on finishing tasks, and in
a job that has had a reset, the next ledger of that name has their results.

In the control this build makes the ledgers.
"""

import shutil
import time

from job import CONTROL, run
from losing import lose_and_reset

SAMPLE = "tests/cases/coordination/unclaimed_ledgers.tar.xz"  # 3 ranks of 0.6.0, after BEGIN.
BEGIN = "for n in range(30): store.ledger(f'{n}/tasks', 3000)"
WORK = """
last_win = 0
def work():
    global last_win
    for _, task in zip(range(600), ledger):
        began = time.monotonic()
        if task.finish(b"old"): last_win = began
        time.sleep(0.0005)
"""


def scenario(job):
    if CONTROL:
        ranks = job.ranks(8)
    else:
        shutil.unpack_archive(SAMPLE, job.root + "/saved")
        ranks = job.ranks(8, restore=job.root + "/saved")
    ranks[0].must(BEGIN)
    dead = job.holders("key")
    lose_and_reset(job, ranks, dead)
    boss, *workers = (rank for number, rank in enumerate(ranks) if number not in dead)
    late = 0
    for cycle in range(30):
        opening = f"ledger = store.ledger('{cycle}/tasks', 3000)"
        for worker in workers:
            worker.must(opening + WORK)
            worker.start("work()")
        time.sleep(0.1)
        boss.must(f"_ = store.erase_prefix('{cycle}/').wait()")
        erased_at = time.monotonic()
        for worker in workers:
            worker.answer()
            late += worker("last_win") > erased_at
        boss.must(opening)
        if old := boss("len(list(ledger.results()))"):
            return f"a new ledger, in which nothing was claimed, has {old} results"
    return late and f"{late} workers finished tasks after their ledger had been erased"


run(scenario)
