"""A rank that keeps its link busy with gets never checks on its waits."""


# Needs: root.

import os
import threading
import time
from collections import Counter

from lab import CONTROL, run, say

WAITS, BYTES = int(os.environ.get("WAITS", 300)), int(os.environ.get("BYTES", 8))
DELAY, MBIT = float(os.environ.get("DELAY", 4)), int(os.environ.get("MBIT", 100))
DEPTH, LOAD = int(os.environ.get("DEPTH", 300)), int(os.environ.get("LOAD", 16000))


def wait_while_busy(store, is_busy):
    from holdfast import Call

    waits, stop, load = store.queue(), threading.Event(), Counter()
    waits.submit([Call.wait(f"done/{n}", 0, DELAY + 15) for n in range(WAITS)])
    time.sleep(0.5)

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
    ended = []
    while len(ended) < WAITS:
        ended += [(type(result).__name__, time.monotonic()) for _, result in waits.collect(1)]
    stop.set()
    thread.join()
    return ended, dict(load)


def finish_all(store):
    versions = store.put_many([(f"done/{n}", bytes(BYTES)) for n in range(WAITS)])
    return all(isinstance(each, int) for each in versions), time.monotonic()


def fill(store):
    store.put_many([(f"load/{n}", bytes(LOAD)) for n in range(500)])


def scenario(job):
    ranks = job.launch(6, wired=bool(MBIT))
    ranks[0](fill)
    if MBIT:
        job.shape(5, MBIT)
    ranks[5].start(wait_while_busy, not CONTROL)
    time.sleep(1 + DELAY)
    ok, written = ranks[0](finish_all)
    assert ok
    ended, load = ranks[5].answer()
    hows = Counter(how for how, _ in ended)
    say(
        dict(hows),
        f"the last {ended[-1][1] - written:.1f} s after all keys were written; its gets: {load}",
    )
    if hows["Item"] < WAITS:
        return f"{WAITS - hows['Item']} of {WAITS} waits never heard of a key that had been written 14 s before"


if __name__ == "__main__":
    run(scenario)
