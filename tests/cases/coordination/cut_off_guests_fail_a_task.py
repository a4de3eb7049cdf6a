"""A task is set aside as failed after two of its owners, both guests, were only cut off for 5 s
while they waited for its input.

With --control their processes are paused instead.
"""

# Needs: root.

import threading
import time

from lab import CONTROL, opened, run, timed


def claim(store):
    task = next(store.ledger("tasks", 1, lease=0.1))
    threading.Thread(target=store.wait, args=["input"], daemon=True).start()
    time.sleep(0.1)
    return task.index


def finish_all(store):
    return timed(lambda: [task.finish() for task in store.ledger("tasks", 1)])[0]


def scenario(job):
    job.wire(7)
    rank = job.launch(5, retry_for=60)[0]
    for node in 5, 6:
        (guest,) = opened([job.spawn(None, node)])
        assert guest(claim) == 0
        guest.pause() if CONTROL else job.lose(node, 100)
    time.sleep(5)
    for node in 5, 6:
        job.lose(node, 0)
    end = rank(finish_all)
    return end != "ok" and f"nobody has crashed, and the loop over the ledger ended {end}"


if __name__ == "__main__":
    run(scenario)
