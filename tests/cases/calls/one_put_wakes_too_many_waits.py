"""In a calm job, waits end with no value seconds after their key was written, if one put wakes a
few thousand of a rank's waits.
"""

import collections
import time

from lab import CONTROL, put, run, say


def waits(store):
    import holdfast

    return dict(
        collections.Counter(
            type(r).__name__ for r in store.batch([holdfast.Call.wait("k", 0, 8)] * 4000)
        )
    )


def scenario(job):
    ranks = job.launch(8)
    holders = job.holders("k")
    waiter = next(rank for n, rank in enumerate(ranks) if n not in holders)
    waiter.start(waits)
    time.sleep(1.5)
    assert ranks[holders[1]](put, "k", 100 if CONTROL else 30000)[0] == "ok"
    say("written")
    got = waiter.answer()
    say(got)
    return got != {"Item": 4000} and f"6.5 s after the put was acknowledged, the waits ended {got}"


if __name__ == "__main__":
    run(scenario)
