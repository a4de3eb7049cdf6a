"""After `recover --reset-lost`, a barrier that ranks were waiting in never opens, though all
have arrived and repeat on errors.
"""

import time

from job import CONTROL, run, together
from losing import lose_and_reset

SIZE = 24


def scenario(job):
    ranks = job.ranks(SIZE, copies=3)
    # A barrier's keys cannot be passed to `locate`, so there are many barriers, and some lose their counters.
    NAMES = 40
    dead = next(d for d in (job.holders(str(key))[:3] for key in range(200)) if not {0, 1} & set(d))
    if CONTROL:
        dead = dead[:2]
    alive = [each for r, each in enumerate(ranks) if r not in dead]
    start = f"""
import threading
passed = {{}}
def wait(name):
    while name not in passed:
        try: passed[name] = store.barrier(name)
        except (holdfast.Unavailable, holdfast.Unknown): time.sleep(0.5)
for name in range({NAMES}): threading.Thread(target=wait, args=(f'step-{{name}}',), daemon=True).start()
"""
    assert set(together([each for each in alive if each is not ranks[1]], start)) == {
        None
    }  # Rank 1 still computes.
    time.sleep(2)
    lose_and_reset(job, ranks, dead)
    ranks[1].must(start)
    for _ in range(30):
        time.sleep(1)
        if (counts := set(together(alive, "len(passed)"))) == {NAMES}:
            return None
    return f"30 s after every rank arrived, only {counts} of {NAMES} barriers have opened"


run(scenario)
