"""A large `put_array` that a signal interrupts leaves its chunks in the store for a minute. Its repeat
neither goes on from them nor frees them, and so ends `Full` in a store with room for the array. `del`
of the key does not free them either.

Promise: ensemble.h ("After any error you may repeat it as it is", docs/ensembles.md), ensemble.h
(ensemble.h: a repeat sends only the rest, and `erase_array` frees the chunks).

The ranks are paused once most chunks are stored, and then SIGALRM's handler raises. With --control no
signal comes, and the put ends as its time runs out. Needs NumPy.
"""

import signal
import time

from job import CONTROL, run

MIB = 240
PUT = """
import signal
class Late(Exception): pass
def on_alarm(*_): raise Late
signal.signal(signal.SIGALRM, on_alarm)
def put():
    try:
        store.put_array("field", field)
        return "OK"
    except (Late, holdfast.Error) as error:
        return type(error).__name__
"""


def scenario(job):
    ranks, writer = job.ranks(3, memory="420MiB"), job.guest(retry_for=0)
    writer.must(PUT + f"field = numpy.ones({MIB} << 20, 'u1')")
    for _ in range(5):
        before = ranks[0].mib()
        writer.start("put()")
        while ranks[0].mib() < before + 0.7 * MIB and not writer.done():
            time.sleep(0.001)
        for rank in ranks:
            rank.pause()
        time.sleep(0.2)
        if not CONTROL and not writer.done():
            writer.process.send_signal(signal.SIGALRM)
        first = writer.answer()
        for rank in ranks:
            rank.resume()
        job.until_safe(3)
        if first != "OK":
            break
        writer.must("del store['field']")
        time.sleep(3)
    assert first in (("Unavailable", "Unknown") if CONTROL else ("Late",)), first
    time.sleep(2)
    held = job.status()["data"]["bytes"] >> 20
    repeats = []
    while len(repeats) < 3 and "OK" not in repeats:
        repeats.append(writer("put()"))
    writer.must("_ = store.erase_array('field')")
    time.sleep(5)
    left = job.status()["data"]["bytes"] >> 20
    print(f"the put ended {first} with {held} MiB stored; repeats: {repeats}; {left} MiB after del")
    return "OK" not in repeats and f"the repeats ended {repeats}, though the array fits"


run(scenario)
