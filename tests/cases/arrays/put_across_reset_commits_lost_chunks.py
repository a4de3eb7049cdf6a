"""A guest is paused in a large `put_array`, while a reset takes some of its chunks. The put then
ends OK, and replaces an array that had survived with one that nobody can read.

In the control the put begins after the reset.
"""

import time

from job import CONTROL, run
from losing import lose_and_reset
from place import until

ELEMENTS = 25 << 20


def scenario(job):
    ranks, dead = job.ranks(8, copies=4), job.holders("key")
    key = next(f"a{n}" for n in range(99) if not set(job.holders(f"a{n}")) & set(dead))
    reader, writer = ranks[job.holders(key)[0]], job.guest()
    read, put = f"store.get_array({key!r}).size", f"_ = store.put_array({key!r}, numpy.ones(%d))"
    writer.must(put % 5)
    if CONTROL:
        lose_and_reset(job, ranks, dead)

    watched = reader if CONTROL else ranks[dead[0]]
    before = watched.mib()
    writer.start(put % ELEMENTS)
    until(lambda: watched.mib() > before + 30 or writer.done(), "some chunks")
    writer.pause()
    time.sleep(0.5)
    if not CONTROL:
        lose_and_reset(job, ranks, dead)
    if reader(read) != 5:
        print("the put was over before the pause")
        return None

    writer.resume()
    outcome, size = writer.answer() or "OK", reader(read)
    print(f"the old array survived the reset; then the put ended {outcome}, and a get gave {size}")
    if size != (ELEMENTS if outcome == "OK" else 5):
        return "a put that ended after the reset has left the array unreadable"
    return None


run(scenario)
