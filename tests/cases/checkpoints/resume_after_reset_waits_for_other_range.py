"""After a reset, a model's first resume waits out all of `retry_for` if any range is down, though it
has no key there.

In the control there has been no reset.
"""

from job import CONTROL, run
from losing import lose_and_reset

RETRY_FOR = 12
OPEN = """
from concurrent.futures import ThreadPoolExecutor

def seconds_to_resume(saved):
    began = time.monotonic()
    try:
        saved.resume_alone()
    except holdfast.Error:  # Its record is in the range that is down.
        return None
    return time.monotonic() - began

models = [store.checkpoints(f"model/{n}", 1) for n in range(8)]
"""
RESUME = "min(filter(None, ThreadPoolExecutor(8).map(seconds_to_resume, models)))"


def scenario(job):
    ranks, guest = job.ranks(12, copies=3), job.guest(RETRY_FOR)
    if not CONTROL:
        lose_and_reset(job, ranks, job.holders("key"))
        job.until_safe(9)
    guest.must(OPEN)
    for rank in job.holders("key"):
        ranks[rank].pause()
    quickest = guest(RESUME)
    print(quickest)
    return quickest >= RETRY_FOR and f"the quickest resume that succeeded took {quickest:.0f} s"


run(scenario)
