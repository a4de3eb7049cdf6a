"""On a healthy, idle job whose routes have 3 hops or more, waits on one key end Unavailable, not
None.
"""

import collections
import random
import time

from job import CONTROL, run

WAIT = """
time.sleep(max(0, at - time.time()))
try: result = "item" if store.wait("go", 0, timeout=timeout) else "None"
except holdfast.Error as error: result = type(error).__name__
result
"""


def scenario(job):
    ranks = job.launch(
        64, lambda r: {"node": f"n{r // 4}", "links": 56 if CONTROL else 16, "log": "off"}
    )
    time.sleep(2)
    at = time.time() + 0.3
    for rank in ranks:
        rank.start(WAIT, at=at + random.random(), timeout=random.uniform(6, 9))
    got = collections.Counter(rank.answer() for rank in ranks)
    print(dict(got))
    status = job.status()
    assert status["verdict"] == "safe" and status["ranks"]["up"] == 64, status
    return (
        got["None"] < 64
        and f"{64 - got['None']} of 64 waits ended with an error on a healthy, idle job"
    )


run(scenario)
