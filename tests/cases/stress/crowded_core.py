"""Calls take over 2 s on a crowded core."""

# Expected to fail in some runs: bug 115.

import os
import threading
import time

from lab import CONTROL, put, run, say


def flood(store, seconds):
    from holdfast import Call

    end, calls = time.monotonic() + seconds, [Call.get(f"k/{n}") for n in range(20000)]
    queue = store.queue()
    while time.monotonic() < end:
        for _ in range(6):
            queue.submit(calls)
        while queue.collect():
            pass


def plain_calls(store, seconds, floods):
    took, end = [], time.monotonic() + seconds

    def work(n):
        while time.monotonic() < end:
            took.append(put(store, f"own/{store.rank}/{n}", 8)[1])
            time.sleep(0.05)

    threads = [threading.Thread(target=work, args=(n,)) for n in range(4)]
    if floods:
        threads.append(threading.Thread(target=flood, args=(store, seconds)))
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return max(took)


def scenario(job):
    ranks = job.launch(18)
    core = {max(os.sched_getaffinity(0))}
    for rank in ranks:
        for thread in os.listdir(f"/proc/{rank.process.pid}/task"):
            os.sched_setaffinity(int(thread), core)
    for _ in range(0 if CONTROL else 90):
        job.spawn(None, node=0, cores=core, program=["sh", "-c", "while :; do :; done"])
    for rank in ranks[6:]:
        rank.pause()  # No majority, so each call lasts until its deadline.
    for r, rank in enumerate(ranks[:6]):
        rank.start(plain_calls, 20, r < 3 and not CONTROL)
    longest = [rank.answer() for rank in ranks[:6]]
    say("the longest put of each rank:", longest)
    if max(longest) > 2:
        return f"a put took {max(longest)} s"


if __name__ == "__main__":
    run(scenario)
