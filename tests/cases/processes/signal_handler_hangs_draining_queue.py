"""Python with retry_for: a signal handler that drains a queue hangs for good if it interrupted a
submit to that queue.
"""

import time

from job import CONTROL, run


def scenario(job):
    ranks, guest = job.ranks(3, memory="1GiB"), job.guest(retry_for=5)
    guest.must(f"""
import signal
store.put("first", b""); queue = store.queue(); block = bytes(8 << 20)
def drain(*_):
    while queue.collect(): pass
signal.signal(signal.SIGALRM, {"lambda *_: None" if CONTROL else "drain"}) and None or None""")
    for rank in ranks:
        rank.pause()
    guest.start(
        "signal.setitimer(0, 0.3); queue.submit([holdfast.Call.put(f'b{i}', block) for i in range(20)]); drain(); 'done'"
    )
    time.sleep(0.6)
    for rank in ranks:
        rank.resume()
    got = guest.answer(15)
    assert got in ("done", "no answer"), got
    return (
        got != "done"
        and "the handler still waits after 15 s, with retry_for=5 and a job that stalled for 0.6 s"
    )


run(scenario)
