"""A put that its writer's link carries in 1.2 s runs out of time, as its fragments need 2 s.

The control keeps whole copies.
"""
# Expected to fail in some runs: bug 1603.
# Needs: root.

import os

from lab import CONTROL, MiB, run, timed


def put_noise(store, key, size):
    return timed(store.put, key, os.urandom(size))


def scenario(job):
    ranks = job.launch(8, wired=True, **({"copies": 4} if CONTROL else {}))
    job.shape(0, 50)
    how, seconds = ranks[0](put_noise, "block", 7 * MiB)
    return how != "ok" and f"the put ended {how} after {seconds} s"


if __name__ == "__main__":
    run(scenario)
