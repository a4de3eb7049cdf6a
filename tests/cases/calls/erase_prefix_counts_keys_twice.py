"""After a short stall, erase_prefix counts keys that it did not erase: two ranks together report
more erased keys than there were.
"""

import time

from lab import CONTROL, run, say

KEYS = 200000


def load(store):
    for first in range(0, KEYS, 5000):
        todo = [f"p/{n}" for n in range(first, first + 5000)]
        while todo:
            todo = [
                k
                for k, r in zip(todo, store.put_many((k, b"v") for k in todo))
                if isinstance(r, Exception)
            ]
    return sum(1 for _ in store.scan("p/"))


def erase(store):
    return store.erase_prefix("p/").wait()


def scenario(job):
    ranks = job.launch(3)
    for delay in (0.01, 0.02, 0.005, 0.03, 0.015):
        assert ranks[0](load) == KEYS
        for rank in ranks[:2]:
            rank.start(erase)
        time.sleep(delay)
        if not CONTROL:
            ranks[2].pause()
            time.sleep(3)
            ranks[2].resume()
        counts = [rank.answer() for rank in ranks[:2]]
        say(counts, "sum", sum(counts))
        if sum(counts) != KEYS:
            return f"{sum(counts)} keys are reported erased, of {KEYS}"
        time.sleep(1)


if __name__ == "__main__":
    run(scenario)
