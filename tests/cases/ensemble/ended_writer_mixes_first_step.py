"""A guest puts part 0 of a first step and closes its store. Its successor puts part 1 first, and
the step mixes two starts. With --control the guest is killed.
"""

# Expected to fail: bug 421.

import time

from procs import CONTROL, run


def scenario(job):
    reader = job.ranks(3)[0]
    old, new = job.guest(), job.guest()
    start = "saved = store.checkpoints('model', 2); saved.latest()"
    old.must(start + "; saved.put(1, 0, [1])")
    if not CONTROL:
        old.must("store.close()")
    old.kill()
    time.sleep(2)
    new.must(start + "; saved.put(1, 1, [2])")
    return reader("store.checkpoints('model', 2).latest()") and "step 1 has parts of two lives"


run(scenario)
