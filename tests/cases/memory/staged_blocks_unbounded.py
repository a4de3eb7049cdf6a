"""Blocks that wait for a slower follower pile up in the other holders' memory, without any
bound.
"""

# Needs: root.

import threading
import time

from lab import CONTROL, MiB, run, say, timed

BUDGET, ALLOWED = 256, 256 + 200 + 2


def peak(rank):
    return (
        int(open(f"/proc/{rank.process.pid}/status").read().split("VmHWM:")[1].split()[0]) // 1024
    )


def overwrite(store, key, seconds):
    value, endings, end = bytes(16 * MiB), [], time.monotonic() + seconds

    def work():
        while time.monotonic() < end:
            endings.append(timed(store.put, key, value)[0])

    threads = [threading.Thread(target=work) for _ in range(2)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return endings


def scenario(job):
    ranks = job.launch(32, wired=True, memory=f"{BUDGET}MiB", retry_for=30)
    holders = job.holders("state")
    before = [peak(ranks[r]) for r in holders]
    job.shape(holders[-1], 1000)
    writers = [rank for r, rank in enumerate(ranks) if r not in holders][: 2 if CONTROL else None]
    for rank in writers:
        rank.start(overwrite, "state", 4)
    endings = [how for rank in writers for how in rank.answer()]
    grown = [peak(ranks[r]) - start for r, start in zip(holders, before)]
    say({how: endings.count(how) for how in set(endings)}, f"holders {holders} grew by {grown} MiB")
    if max(grown) > ALLOWED:
        return f"a rank with a budget of {BUDGET} MiB and 16 MiB of data grew by {max(grown)} MiB"


if __name__ == "__main__":
    run(scenario)
