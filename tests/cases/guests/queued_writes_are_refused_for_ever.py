"""A live guest whose own puts fill a slow link for over a second may get hardly any of them stored.

Eight guests have a link each. Each makes 40 puts of 50 KiB at once, which take its link 17 s. For
some, most end in an error after all of `retry_for`. With --control they put one at a time.
"""

# Needs: root.

import os
from concurrent.futures import ThreadPoolExecutor

from job import opened
from lab import CONTROL, run, timed

RANKS, GUESTS, PUTS = 4, 8, 40


def put_all(store, threads):
    def put(number):
        return timed(store.put, f"{os.getpid()}/{number}", os.urandom(50 << 10))[0]

    with ThreadPoolExecutor(threads) as pool:
        return [*pool.map(put, range(PUTS))].count("ok")


def scenario(lab):
    lab.wire(RANKS + GUESTS)
    lab.launch(RANKS)
    guests = opened([lab.spawn(None, RANKS + n, retry_for=35) for n in range(GUESTS)])
    for node, guest in enumerate(guests, RANKS):
        lab.shape(node, mbit=1, queue_ms=3000)
        guest.start(put_all, 1 if CONTROL else PUTS)
    failed = [PUTS - guest.answer() for guest in guests]
    return any(failed) and f"of each guest's {PUTS} puts, so many failed: {failed}"


if __name__ == "__main__":
    run(scenario)
