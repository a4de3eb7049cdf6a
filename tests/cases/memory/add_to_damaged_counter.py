"""`add` gives a wrong sum with OK if the primary's counter was damaged in memory, and stores it in
the sound copies too.

The case changes a byte of the primary's copy through /proc. In the control it changes none.
"""

# Needs: root.

from damage import damage
from job import CONTROL, run

MARK = bytes(range(200, 207)) + b"\x01"
COUNT = int.from_bytes(MARK, "little")
ADD = "try: got = store.add('key', 1)\nexcept holdfast.Unavailable: got = None\ngot"


def scenario(job):
    ranks, guest = job.ranks(3, retry_for=0), job.guest(retry_for=0)
    assert guest("add", "key", COUNT) == COUNT
    primary = ranks[job.holders("key")[0]]
    assert damage(primary, MARK)
    sums = [process(ADD) for process in (*ranks, guest)]
    if CONTROL:
        return sums != [COUNT + added for added in range(1, 5)] and f"the sums are {sums}"
    if any(sums):
        return f"adding 1 to {COUNT} gave {sums}"
    assert guest("put", "key", MARK) > 0
    return guest(ADD) != COUNT + 1 and "a put did not mend the counter"


run(scenario)
