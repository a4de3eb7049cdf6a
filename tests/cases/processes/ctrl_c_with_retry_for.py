"""Python with `retry_for`: Ctrl-C does not end a guest's `down_ranks` or `status`, and in
`Queue.submit` it is a SystemError.
"""

import os
import signal
import sys
import threading
import time

import holdfast
from job import run

PUTS = [holdfast.Call.put(f"block/{i}", block) for block in [bytes(8 << 20)] for i in range(20)]
CALLS = {
    "down_ranks": lambda s: s.down_ranks(),
    "status": lambda s: s.status(),
    "submit": lambda s: s.queue().submit(PUTS),
}
CONTROL = {
    "get": lambda s: s.get("k"),
    "scan": lambda s: list(s.scan()),
    "batch": lambda s: s.batch(PUTS),
}


def scenario(job):
    ranks = job.launch(5, lambda rank: {"log": "off"})
    signal.signal(signal.SIGINT, signal.default_int_handler)
    faults = []
    for name, call in (CONTROL if "--control" in sys.argv else CALLS).items():
        store = holdfast.attach(job.dir, retry_for=60)
        for rank in ranks:
            rank.pause()
        waking = threading.Timer(5, lambda: [rank.resume() for rank in ranks])
        waking.start()
        threading.Timer(1, os.kill, (os.getpid(), signal.SIGINT)).start()
        began, ending = time.monotonic(), "no error"
        try:
            call(store)
        except BaseException as error:
            ending = type(error).__name__
        late = time.monotonic() - began - 1
        if ending != "KeyboardInterrupt" or late > 2.5:
            faults.append(f"{name}: {ending}, {late:.1f} s after Ctrl-C")
        waking.join()
        store.leave()
    return "; ".join(faults) or None


run(scenario)
