"""Idle waits, far fewer than are allowed, take the whole job down for as long as they stand. A
crash hastens it.
"""

# Needs: root.

import os
import threading
import time

from lab import CONTROL, put, run, say

MBIT, WAITS, KEY_BYTES = (
    float(os.environ.get("MBIT", 10)),
    int(os.environ.get("WAITS", 50000)),
    int(os.environ.get("KEY_BYTES", 30)),
)
NODES = int(os.environ.get("NODES", 20))
KEPT = []


def start_waits(store):
    from holdfast import Call

    KEPT.append(store.queue())
    for first in range(0, WAITS, 1000):
        KEPT[0].submit(
            [
                Call.wait(f"done/{store.rank}/{n}".ljust(KEY_BYTES, "x"), 0, 600)
                for n in range(first, first + 1000)
            ]
        )
        time.sleep(3000 / WAITS)


def failed_puts(store, keys):
    endings = []
    threads = [
        threading.Thread(target=lambda key=key: endings.append((key, put(store, key, 8)[0])))
        for key in keys
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return [key for key, how in endings if how != "ok"]


def scenario(job):
    ranks = job.launch(NODES, wired=True)
    for node in range(NODES):
        job.shape(node, MBIT)
    keys = [f"key/{n}" for n in range(16)]
    if not CONTROL:
        for rank in ranks:
            rank.start(start_waits)
        for rank in ranks:
            rank.answer()

    def watch(seconds):
        counts, end = [], time.monotonic() + seconds
        while time.monotonic() < end:
            time.sleep(0.5)
            counts.append(len(ranks[-1](failed_puts, keys)))
        return counts

    say(f"small puts that fail, of {len(keys)} in each round, before the kill:", watch(8))
    if not os.environ.get("NO_KILL"):
        ranks[6].kill()
    say("in the 30 s after it:", watch(30))
    say("in the 8 s after that:", late := watch(8))
    say(job.events().count("now suspended"), "views suspended healthy nodes")
    if all(late):
        return f"{sum(late)} of {len(late) * len(keys)} small puts still failed over 30 s after one node of {NODES} died"


if __name__ == "__main__":
    run(scenario)
