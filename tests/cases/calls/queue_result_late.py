"""A queue's result comes more than 2 s after its submit."""

# Needs: root.

import time

from lab import CONTROL, MiB, run, say


def two_submits(store, keys, more):
    from holdfast import Call

    value = b"v" * (16 * MiB)
    queue = store.queue()
    began = time.monotonic()
    (tag,) = queue.submit([Call.put(keys[0], b"small")])
    time.sleep(0.8)  # It computes for a while.
    got = {}
    if more:
        queue.submit([Call.put(key, value) for key in keys[1:]])
    while tag not in got:
        got.update(queue.collect())
    took = time.monotonic() - began
    while queue.collect():
        pass
    return type(got[tag]).__name__, round(took, 2)


def scenario(job):
    ranks = job.launch(8, wired=True, each=lambda r: {"memory": "64MiB" if r == 7 else "1GiB"})
    keys = [job.key_where(f"k{n}/", lambda holders: 7 not in holders) for n in range(6)]
    job.shape(7, 110)
    how, took = ranks[7](two_submits, keys, not CONTROL)
    say(f"the first put's result ({how}) was collected {took} s after its submit")
    if took > 2:
        return f"a result came {took} s after its submit, though the program only submitted and collected"


if __name__ == "__main__":
    run(scenario)
