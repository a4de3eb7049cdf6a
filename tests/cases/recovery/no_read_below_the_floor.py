"""A job that has lost one of its two domains answers no get, though ranks that run have every key.

Its council still decides. --control runs `holdfast recover`, which the manual asks for.
"""

# Expected to fail: bug 2132.

import time

from lab import CONTROL, run, say, timed

LOST_DOMAIN = [1, 3, 5]
PATIENCE = 30


def read(store):
    return timed(store.get, "key")[0]


def scenario(job):
    ranks = job.launch(7, domains=2)
    ranks[0]("store.put('key', b'value')")
    job.until_safe(7)
    for node in LOST_DOMAIN:
        ranks[node].kill()
    if CONTROL:
        say(job.tool("recover", "--dead", "d1"))
    end = time.monotonic() + PATIENCE
    while (got := ranks[0](read)) != "ok" and time.monotonic() < end:
        time.sleep(0.5)
    return got != "ok" and f"after {PATIENCE} s a get ends {got}"


if __name__ == "__main__":
    run(scenario)
