"""Waits that were cancelled fill their primary's memory."""

import os
import time

from lab import CONTROL, run, say

WAITS = int(os.environ.get("WAITS", 20000))
KEY_BYTES = int(os.environ.get("KEY_BYTES", 500))


def wait_for_any(store, seconds):
    """Waits for any of many results, takes the first, and drops the other waits."""
    from holdfast import Call

    end, rounds = time.monotonic() + seconds, 0
    while time.monotonic() < end:
        keys = [f"done/{store.rank}/{rounds}/{n}".ljust(KEY_BYTES, "x") for n in range(WAITS)]
        queue = store.queue()
        queue.submit([Call.wait(key, 0, 0.9 if CONTROL else 600) for key in keys])
        time.sleep(0.3)
        del queue
        rounds += 1
    return rounds


def scenario(job):
    ranks = job.launch(4, memory="64MiB")
    before = [r.mib() for r in ranks]
    for r in ranks[:3]:
        r.start(wait_for_any, 30)
    most = 0
    while not ranks[0].done(3):
        say([r.mib() for r in ranks])
        most = max(most, ranks[3].mib() - before[3])
    say("rounds:", [r.answer() for r in ranks[:3]], "the idle rank grew by", most, "MiB")
    if most > 64 + 200:
        return f"a rank with no data, no calls and a budget of 64 MiB grew by {most} MiB"


if __name__ == "__main__":
    run(scenario)
