"""A guest's scan floods its own link: most pages are sent in vain, and its small gets fail.

The keys take 14 s on that link. The scan is continued after each `Unavailable`, for 25 s.
With --control a rank scans, on a link of the same speed.
"""

# Needs: root.

import threading
import time

from job import opened
from lab import CONTROL, get, run, say

NODES, PER_NODE, KEYS_PER_RANK, KEY_BYTES, MBIT = 8, 4, 12000, 200, 48


def fill(store):
    for first in range(0, KEYS_PER_RANK, 1000):
        keys = [f"task/{store.rank}/{n}/".ljust(KEY_BYTES, "x") for n in range(first, first + 1000)]
        while keys:
            results = store.put_many((key, b"1") for key in keys)
            keys = [key for key, result in zip(keys, results) if not isinstance(result, int)]


def scan_beside_gets(store):
    import holdfast

    listed, gets, end = [], [], time.monotonic() + 25

    def scan():
        cursor = store.scan("task/")
        while time.monotonic() < end:
            try:
                listed.append(len(next(cursor)))
            except holdfast.Unavailable:
                continue
            except StopIteration:
                return

    scanner = threading.Thread(target=scan)
    scanner.start()
    while scanner.is_alive():
        gets.append(get(store, "step")[0])
        time.sleep(0.1)
    return len(listed), len(gets) - gets.count("ok"), len(gets)


def scenario(lab):
    lab.wire(NODES + 1)
    ranks = lab.launch(NODES, PER_NODE, memory="200MiB")
    for rank in ranks:
        rank.start(fill)
    assert [rank.answer() for rank in ranks] == [None] * len(ranks)
    scanner = ranks[-1] if CONTROL else opened([lab.spawn(None, NODES)])[0]
    lab.shape(NODES - 1 if CONTROL else NODES, MBIT)
    listed, failed, gets = scanner(scan_beside_gets)
    keys = len(ranks) * KEYS_PER_RANK
    say(result := f"{listed} of {keys} keys were listed, and {failed} of {gets} small gets failed")
    return (listed < keys or failed > gets / 4) and result


if __name__ == "__main__":
    run(scenario)
