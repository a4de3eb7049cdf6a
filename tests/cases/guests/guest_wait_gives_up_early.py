"""A guest's waits for blocks end Unavailable with nearly all of their 60 s left, if their range is
down for 2 s after the keys were written. A rank's waits outlast the same pause.

--control pauses no holder.
"""

import time

from job import CONTROL, run

KEYS, BYTES = 20, 2 << 20
SUBMIT = """
queue, began = store.queue(), time.monotonic()
_ = queue.submit([holdfast.Call.wait(f"k{n}", 0, 60) for n in range(keys)])
"""
COLLECT = """
result = []
while finished := queue.collect():
    result += [(type(got).__name__, round(time.monotonic() - began, 1)) for _, got in finished]
result
"""
PUT = """
for n in range(keys): store.put(f"k{n}", bytes(size))
"""


def scenario(job):
    ranks = job.launch(3)
    guest = job.add(job.env(node="n0"))  # Its gateway is rank 0.
    assert guest.answer() == "open"
    for each in guest, ranks[0]:
        assert each(SUBMIT, keys=KEYS) is None
    time.sleep(0.5)
    guest.pause()  # Only so that it still has values to fetch when the holders pause.
    assert ranks[1](PUT, keys=KEYS, size=BYTES) is None
    for rank in [] if CONTROL else ranks[1:]:
        rank.pause()
    guest.resume()
    time.sleep(3)
    for rank in ranks[1:]:
        rank.resume()
    assert [how for how, _ in ranks[0](COLLECT)] == ["Item"] * KEYS
    if failed := [took for how, took in guest(COLLECT) if how != "Item"]:
        return f"{len(failed)} of {KEYS} waits of 60 s ended with an error within {max(failed)} s"


run(scenario)
