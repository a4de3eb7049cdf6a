"""In a calm job, a step of 4,096 writers that do not call `resume` takes over 20 s, or their puts
fail. Only 128 put at a time. With --control they call `resume`.
"""

# Expected to fail in some runs: bug 450.

from procs import CONTROL, run, together

START = f"""
from concurrent.futures import ThreadPoolExecutor
errors = []
def surely(call, end):
    while time.time() < end:
        try:
            return call()
        except (holdfast.Unavailable, holdfast.Unknown) as error:
            errors.append(error)
def start(part):
    saved = surely(lambda: store.checkpoints('model', 4096), numpy.inf)
    surely(lambda: saved.{"resume(1)" if CONTROL else "latest()"}, numpy.inf)
    return saved
handles = {{part: start(part) for part in range(store.rank, 4096, 4)}}
"""
STEP = """
errors, began = [], time.time()
def put(part):
    try:
        surely(lambda: handles[part].put(1, part, [part]), began + 20)
    except holdfast.Conflict as error:  # A `latest` that was repeated may leave a doubt.
        errors.append(error)
with ThreadPoolExecutor(32) as pool:
    list(pool.map(put, handles))
len(errors), round(time.time() - began, 1)
"""


def scenario(job):
    ranks = job.ranks(4, retry_for=0)
    assert together(ranks, START, timeout=120) == [None] * 4
    errors, seconds = zip(*together(ranks, STEP, timeout=120))
    print("errors:", errors, "seconds:", seconds)
    return (sum(errors) or max(seconds) >= 20) and f"{sum(errors)} puts failed in {max(seconds)} s"


run(scenario)
