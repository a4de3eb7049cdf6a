"""A guest that completes a step within a second of `recover --reset-lost` does not see the reset, and
erases the only intact step for a broken one.

With --control it makes the same puts 1.5 s later.
"""

import time

from job import CONTROL, run
from losing import kill_together, reset_lost


def scenario(job):
    ranks = job.ranks(8, copies=3)
    writer = job.guest()
    writer.must("""
models = [store.checkpoints(f'model/{m}', 2, keep=1) for m in range(200)]
for saved in models: saved.resume_alone(); saved.put(1, 0, [1]); saved.put(1, 1, [1]); saved.put(2, 0, [2])
def is_intact(saved, step):
    try: return step is not None and all(saved.get(step, part) is not None for part in (0, 1))
    except holdfast.Error: return False""")
    dead = job.holders("key")
    kill_together(ranks, dead)
    time.sleep(3)
    # The guest goes on with other work, for which it fetches the job's view once a second.
    writer.must("""
def works(name):
    try: return store.checkpoints(name, 1).latest() is None
    except holdfast.Lost: return False
other = store.checkpoints(next(filter(works, map(str, range(200)))), 1, keep=0)""")
    time.sleep(1.2)
    writer.must("other.latest()")
    began = time.monotonic()
    reset_lost(job, dead)
    print(f"recover took {time.monotonic() - began:.2f} s")
    time.sleep(1.5 if CONTROL else 0)
    writer.must("""
spared = []
for saved in models:
    if is_intact(saved, 1): saved.put(2, 1, [2]); spared.append(saved)""")
    time.sleep(1.5)
    intact, lost = writer(
        "len(spared), sum(not is_intact(saved, saved.latest()) for saved in spared)"
    )
    print(
        f"{intact} models had an intact step after the reset; after one more put, {lost} of them have none"
    )
    return lost > 0 and "a successful put destroyed the last intact checkpoint"


run(scenario)
