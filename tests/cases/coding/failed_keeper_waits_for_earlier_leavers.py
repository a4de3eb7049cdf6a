"""A rank that ends after an error waits for good, though ranks that left before it serve on.

Nine nodes keep blocks in a 5+4 code, and are 60% full. Four ranks leave, and serve on, as the others
have no room for whole copies. A fifth then ends with an exception.

Promise: the manual (after 5 s such a rank waits only while it has a last copy or a council seat).
In the control three ranks leave.
"""

# Expected to fail: bug 2902.

import os
import time

from lab import CONTROL, run

NODES = 9


def fill(store):
    for n in range(100):
        store.put(f"block/{n}", os.urandom(480 << 10))


def scenario(job):
    ranks = job.launch(NODES, domains=3, memory="16MiB", retry_for=30)
    assert ranks[0](fill) is None
    job.until_safe(NODES)
    for rank in ranks[6 if CONTROL else 5 :]:
        rank.start("store.leave()")
    time.sleep(3)
    ranks[4].start("os._exit(store.__exit__(RuntimeError, RuntimeError(), None) or 1)")
    end = time.monotonic() + (100 if CONTROL else 20)
    while ranks[4].process.poll() is None:
        if time.monotonic() > end:
            return "the failed rank has not ended"
        time.sleep(0.1)
    return None


if __name__ == "__main__":
    run(scenario)
