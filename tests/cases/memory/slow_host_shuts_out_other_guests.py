"""While several guests of one slow host read blocks, their gateway's other guests can move no block.

Two dozen workers with `retry_for` share a link of 100 Mbit/s, and each gets a block of 8 MiB. Each of
the three ranks has a guest on its own host, which puts and gets as much. The budget is 512 MiB.

Promise: the manual (a slow link delays only its own calls).
With --control the workers' link is fast.
"""

# Needs: root.
# Expected to fail: bug 2700.

import collections
import time

from job import opened
from lab import CONTROL, MiB, get, put, run, say

NODES, WORKERS, SECONDS = 3, 24, 8


def read(store, key):
    end = time.monotonic() + SECONDS
    while time.monotonic() < end:
        store.get(key)
        time.sleep(0.1)


def work(store):
    end, ends = time.monotonic() + SECONDS, collections.Counter()
    while time.monotonic() < end:
        ends.update([put(store, "own", 8 * MiB)[0], get(store, "own")[0]])
        time.sleep(0.02)
    return ends


def scenario(lab):
    lab.wire(NODES + 1)  # The last host has no rank.
    ranks = lab.launch(NODES, memory="512MiB")
    near = opened([lab.spawn(None, node) for node in range(NODES)])
    workers = opened([lab.spawn(None, NODES, retry_for=60) for _ in range(WORKERS)])
    assert {ranks[0](put, f"field/{n}", 8 * MiB + n)[0] for n in range(WORKERS)} == {"ok"}
    if not CONTROL:
        lab.shape(NODES, 100, queue_ms=100)
    for n, worker in enumerate(workers):
        worker.start(read, f"field/{n}")
    for guest in near:
        guest.start(work)
    say(each := [guest.answer() for guest in near])
    ends = sum(each, collections.Counter())
    return set(ends) != {"ok"} and f"beside slow guests, another's calls ended {dict(ends)}"


if __name__ == "__main__":
    run(scenario)
