"""Two dozen guests read blocks over slow links, beside a guest on each rank's own host."""

import collections
import time

from job import opened
from lab import CONTROL, MiB, get, put, say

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


def read_beside_others(lab, slow_hosts):
    lab.wire(NODES + slow_hosts)  # The last hosts have no rank.
    ranks = lab.launch(NODES, memory="512MiB")
    near = opened([lab.spawn(None, node) for node in range(NODES)])
    workers = opened(
        [lab.spawn(None, NODES + n % slow_hosts, retry_for=60) for n in range(WORKERS)]
    )
    assert {ranks[0](put, f"field/{n}", 8 * MiB + n)[0] for n in range(WORKERS)} == {"ok"}
    for host in range(0 if CONTROL else slow_hosts):
        lab.shape(NODES + host, 100 // slow_hosts, queue_ms=100)
    for n, worker in enumerate(workers):
        worker.start(read, f"field/{n}")
    for guest in near:
        guest.start(work)
    say(each := [guest.answer() for guest in near])
    ends = sum(each, collections.Counter())
    return set(ends) != {"ok"} and f"beside slow guests, another's calls ended {dict(ends)}"
