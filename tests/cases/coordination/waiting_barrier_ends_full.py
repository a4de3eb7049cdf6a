"""Ranks that have arrived at a barrier are thrown out of it with `Full`, if the store is full for a
while as they wait. It takes more than 20 ranks.

Rank 20 fills the store, and frees it again before it comes to the barrier. Rank 19 arrives meanwhile.
With --control the store is not filled.
"""

import time

from job import CONTROL, run

FILL = """
n = 0
for size in (100_000, 3000, 100, 1):
    for turn in range(200):
        stored = 0
        for _ in range(200):
            n += 1
            try:
                store.put(f'scratch/{n}', bytes(size)); stored += 1
            except holdfast.Full:
                pass
        if not stored:
            break
"""


def scenario(job):
    ranks = job.ranks(22, memory="16MiB")
    arrive = "len(store.barrier('step-1'))"
    for rank in (*ranks[:19], ranks[21]):
        rank.start(arrive)
    time.sleep(1)
    if not CONTROL:
        ranks[20].must(FILL)
    ranks[19].start(arrive)
    time.sleep(4)
    ranks[20]("store.erase_prefix('scratch/').wait()")
    ranks[20].start(arrive)
    print(got := [rank.answer(15) for rank in ranks])
    return "Full" in got and f"{got.count('Full')} waiting ranks got Full"


run(scenario)
