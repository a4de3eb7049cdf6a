"""A repeated call starves for tens of seconds beside machines that cannot carry their share."""

# Needs: root.

import os
import threading
import time

from lab import CONTROL, put, run, say


def load(store, seconds):
    import random

    from holdfast import Call

    queue, end = store.queue(), time.monotonic() + seconds
    while time.monotonic() < end:
        keys = [f"task/{random.randrange(10000)}" for _ in range(10)]
        queue.submit(
            [Call.put(key, b"v" * 100) for key in keys[:2]] + [Call.get(key) for key in keys[2:]]
        )
        time.sleep(0.1)
        queue.collect(0)


def longest_wait(store, keys, seconds):
    waits, end = [], time.monotonic() + seconds

    def repeat(key):
        while (began := time.monotonic()) < end:
            while put(store, key, 8)[0] != "ok" and time.monotonic() < end:
                pass
            waits.append(time.monotonic() - began)
            time.sleep(0.2)

    threads = [threading.Thread(target=repeat, args=(key,)) for key in keys]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return round(max(waits), 1)


def scenario(job):
    ranks = job.launch(16, 2, wired=True, links=16)
    weak = sorted({r // 2 for r in job.holders("probe/0")})[:3]
    keys = [f"probe/{n}" for n in range(24)]
    for node in [] if CONTROL else weak:
        job.shape(node, float(os.environ.get("MBIT", 2)), 100)
        job.lose(node, int(os.environ.get("LOSS", 30)))
    probers = [rank for r, rank in enumerate(ranks) if r // 2 not in weak][::9]
    seconds = 10 if CONTROL else 45
    for rank in ranks:
        rank.start(longest_wait, keys, seconds) if rank in probers else rank.start(load, seconds)
    waits = [rank.answer() for rank in probers]
    say(
        f"weak nodes {weak}; the longest wait for a repeated put on each of three healthy ranks: {waits} s;",
        job.events().count("now suspended"),
        "suspensions",
    )
    if max(waits) > 10:
        return (
            f"a small put that was repeated at once starved for {max(waits)} s, with no node dead"
        )


if __name__ == "__main__":
    run(scenario)
