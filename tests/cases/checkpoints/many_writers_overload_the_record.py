"""In a calm job, a step of 16,000 writers takes over 20 s, or their puts fail. Only 128 put at a
time. With --control there are 128 writers.
"""

# Needs: quiet cores.

from job import CONTROL, run, together
from place import check_answers

PARTS = 128 if CONTROL else 16_000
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
    saved = surely(lambda: store.checkpoints('model', {PARTS}), numpy.inf)
    surely(lambda: saved.resume(1), numpy.inf)
    return saved
handles = {{part: start(part) for part in range(store.rank, {PARTS}, 4)}}
"""
STEP = """
errors, began = [], time.time()
def put(part):
    surely(lambda: handles[part].put(1, part, [part]), began + 20)
with ThreadPoolExecutor(32) as pool:
    list(pool.map(put, handles))
len(errors), round(time.time() - began, 1)
"""


def scenario(job):
    ranks = job.ranks(4, retry_for=0)
    if (started := together(ranks, START, timeout=120)) != [None] * 4:
        return f"the writers cannot start: {started}"
    errors, seconds = zip(*together(ranks, STEP, timeout=120))
    print("errors:", errors, "seconds:", seconds)
    if sum(errors) or max(seconds) >= 20:
        return f"{sum(errors)} puts failed in {max(seconds)} s"
    return check_answers(
        ranks[0]("surely(handles[0].latest, numpy.inf)") != 1 and "the step is not whole"
    )


run(scenario)
