"""A single wait ends Unavailable on a rank whose gets all succeed."""

# Needs: root.


# Needs: root.

import os
import threading
import time
from collections import Counter

from lab import CONTROL, run, say, timed

DEPTH, MBIT = int(os.environ.get("DEPTH", 700)), int(os.environ.get("MBIT", 100))


def fill(store):
    store.put_many([(f"load/{n}", bytes(16000)) for n in range(500)])


def wait_while_busy(store, is_busy):
    from holdfast import Call

    stop, load = threading.Event(), Counter()

    def keep_busy():
        queue, out, n = store.queue(), 0, 0
        while not stop.is_set():
            queue.submit([Call.get(f"load/{(n + i) % 500}") for i in range(DEPTH - out)])
            n += DEPTH - out
            got = queue.collect(1)
            out = DEPTH - len(got)
            load.update(type(result).__name__ for _, result in got)

    thread = threading.Thread(target=keep_busy if is_busy else None)
    thread.start()
    time.sleep(2)
    ended = [timed(store.wait, "never", 0, 4 + n / 4) for n in range(6)]
    stop.set()
    thread.join()
    return ended, dict(load)


def scenario(job):
    ranks = job.launch(6, wired=True)
    ranks[0](fill)
    waiter = next(r for r in range(6) if r not in job.holders("never"))
    job.shape(waiter, MBIT)
    ended, load = ranks[waiter](wait_while_busy, not CONTROL)
    say("the waits:", ended, "the gets:", load)
    failed = sum(how != "ok" for how, _ in ended)
    if failed and set(load) == {"Item"}:
        return f"{failed} of 6 waits, one at a time, ended in errors while every get succeeded"


if __name__ == "__main__":
    run(scenario)
