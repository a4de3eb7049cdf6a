"""A guest that is paused until 0.8 s after its long waits' timeout ends many of them Unavailable,
though their 50 values of 4,000 bytes were put over a second before the timeout.

With --control the pause ends before the timeout.
"""

import time

from job import CONTROL, run

KEYS = 50
SUBMIT = f"""
queue = store.queue()
queue.submit([holdfast.Call.wait(f"k{{n}}", 0, 3) for n in range({KEYS})])
None
"""
COLLECT = """
ends = []
while finished := queue.collect():
    ends += [type(got).__name__ for _, got in finished]
ends
"""


def scenario(job):
    ranks = job.ranks(3)
    guest = job.guest(retry_for=0)
    began = time.time()
    guest.must(SUBMIT)
    time.sleep(1)
    guest.pause()
    ranks[0].must(f"for n in range({KEYS}): store.put(f'k{{n}}', bytes(4000))")
    assert time.time() < began + 2
    time.sleep(began + (2.2 if CONTROL else 3.8) - time.time())
    guest.resume()
    failed = [end for end in guest(COLLECT) if end != "Item"]
    return failed and f"{len(failed)} of {KEYS} waits ended {set(failed)}"


run(scenario)
