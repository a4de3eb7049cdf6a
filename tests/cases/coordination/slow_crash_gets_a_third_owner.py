"""A bad task kills a third rank if its second owner is silent for a moment before it is found dead,
as when its whole node goes down. With --control that owner is found dead at once.
"""

import os
import signal
import time

from lab import CONTROL, run, timed
from place import until


def work(store, has_slow_crash):
    def loop():
        for _ in store.ledger("tasks", 1):
            is_slow = store.add("owners", 1) == 2 and has_slow_crash
            store.put("slow" if is_slow else "quick", b"%d" % store.rank)
            os.kill(os.getpid(), signal.SIGSTOP if is_slow else signal.SIGKILL)

    return timed(loop)[0]


def await_silence(store):
    rank = int(store.wait("slow", timeout=60).value)
    until(lambda: rank in store.down_ranks(), "the second owner's suspension")
    return rank


def scenario(job):
    watcher, *workers = job.launch(16, domains=8, retry_for=60)
    for worker in workers:
        worker.start(work, not CONTROL)
    if not CONTROL:
        slow = job.launched[watcher(await_silence)]
        time.sleep(1)
        slow.kill()
    ends = [worker.answer() for worker in workers]
    assert set(ends) == {"TaskFailed", "process ended"}, ends
    killed = ends.count("process ended")
    return killed != 2 and f"the task killed {killed} ranks"


if __name__ == "__main__":
    run(scenario)
