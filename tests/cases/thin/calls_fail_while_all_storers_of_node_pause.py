"""A thin rank's calls fail for seconds when all eight storers of its node pause.

The job serves meanwhile. With --control only one of them pauses.
"""

# Expected to fail: bug 5422.

import time

from job import CONTROL, opened, run

NODES, WIDTH, STORERS = 4, 9, 8
PUTS = """
errors, end = [], time.monotonic() + 7
while time.monotonic() < end:
    try:
        store.put('key', b'value')
    except holdfast.Error as error:
        errors.append(type(error).__name__)
    time.sleep(0.01)
errors
"""


def scenario(job):
    settings = {"storers": STORERS, "ranks_per_node": WIDTH, "log": "off", "retry_for": 0}
    size = NODES * WIDTH
    ranks = opened([job.spawn(r, size, node=f"n{r // WIDTH}", **settings) for r in range(size)])
    *storers, thin = ranks[-WIDTH:]
    thin.start(PUTS)
    time.sleep(0.5)
    for storer in storers[: 1 if CONTROL else None]:
        storer.pause()
    errors = thin.answer()
    return errors and f"the thin rank's puts ended {errors}"


run(scenario)
