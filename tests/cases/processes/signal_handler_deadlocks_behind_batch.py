"""Python with `retry_for`: a signal handler that calls the store deadlocks behind the batch that
it interrupted.
"""

import signal
import sys
import threading
import time

import holdfast
from job import run

BLOCK = bytes(8 << 20)


def scenario(job):
    ranks = job.launch(5, lambda rank: {"log": "off", "memory": "1GiB"})
    faults = []
    for name, action in (
        ("put", lambda store: store.put("state", BLOCK)),
        ("close", lambda store: store.close(15)),
    ):
        store = holdfast.attach(job.dir, retry_for=15)
        store.put("first", b"")

        def act(*_, name=name, action=action, store=store):
            began = time.monotonic()
            try:
                action(store)
            except holdfast.Error as error:
                faults.append(
                    f"{name} ended {type(error).__name__} after {time.monotonic() - began:.0f} s"
                )

        signal.signal(signal.SIGALRM, (lambda *_: None) if "--control" in sys.argv else act)
        for rank in ranks:
            rank.pause()
        threading.Timer(1.5, lambda: [rank.resume() for rank in ranks]).start()
        signal.setitimer(signal.ITIMER_REAL, 1)
        task = store.put_many_async([(f"block/{i}", BLOCK) for i in range(20)])
        if "--control" in sys.argv:
            act()
        task.wait()
        store.close()
    return "in a job that stalled for 1.5 s, the handler's " + "; ".join(faults) if faults else None


run(scenario)
