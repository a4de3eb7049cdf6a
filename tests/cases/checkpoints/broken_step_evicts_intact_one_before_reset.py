"""Between a loss and its reset, a put completes a step whose other part is lost, which drops the
only intact step.

With --control two steps are kept.
"""

import time

from job import CONTROL, run
from losing import kill_together, reset_lost

MODELS = f"""
models = [store.checkpoints(f'model/{{m}}', 2, keep={2 if CONTROL else 1}) for m in range(200)]
for saved in models: saved.resume_alone(); saved.put(1, 0, [1]); saved.put(1, 1, [1]); saved.put(2, 0, [2])
from concurrent.futures import ThreadPoolExecutor
def each(call, models): return list(ThreadPoolExecutor(200).map(call, models))
def works(call):
    try: return call() is not False
    except holdfast.Error: return False
def is_intact(saved, step):
    return step is not None and works(lambda: all(saved.get(step, part) is not None for part in (0, 1)))
"""


def scenario(job):
    ranks = job.ranks(8, copies=3)
    writer = job.guest(retry_for=0)
    writer.must(MODELS)
    dead = job.holders("key")
    kill_together(ranks, dead)
    time.sleep(3)
    writer.must(
        "spared = [s for s, ok in zip(models, each(lambda s: is_intact(s, 1), models)) if ok]"
    )
    puts = writer("each(lambda saved: works(lambda: saved.put(2, 1, [2])), spared)")
    assert True in puts, puts
    reset_lost(job, dead)
    lost = writer("sum(not is_intact(saved, saved.latest()) for saved in spared)")
    print(f"{len(puts)} models had an intact step; after one more put, {lost} of them have none")
    return lost > 0 and "a put destroyed the last intact checkpoint"


run(scenario)
