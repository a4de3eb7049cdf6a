"""A rank of a dead job wakes, finds its successor's record, and has that job's guests refused.

In the control it is killed.
"""

import time

from job import CONTROL, opened, run

SIZE = 5


def scenario(job):
    keeper, *others = job.launch(SIZE)
    keeper.pause()
    for rank in others:
        rank.kill()
    (successor,) = opened([job.spawn(0, 1)])
    assert successor("put", "key", b"successor") > 0
    keeper.kill() if CONTROL else keeper.resume()
    time.sleep(5)
    got = job.tool("get", "key")
    return got != (0, "successor") and f"a guest of the successor gets {got}"


run(scenario)
