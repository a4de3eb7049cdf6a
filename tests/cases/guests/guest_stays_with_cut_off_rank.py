"""A guest whose rank is cut off from the job stays with it, and its calls fail for as long as
the cut lasts.
"""

# Needs: root.

import time

from bridged import Bridged
from job import CONTROL, run, together


def scenario(job):
    net = Bridged(job)
    ranks = [net.process(r // 4, rank=r, size=5, node=f"n{r}") for r in range(5)]
    assert together(ranks, "store = holdfast.open()") == [None] * 5
    guest = net.process(
        2, node="n0" if CONTROL else "n4"
    )  # The name only picks its rank, which is otherwise random.
    guest.must("store = holdfast.attach(retry_for=40)")
    assert guest("store.put('key', b'value')") > 0
    net.cut(1, 0)
    time.sleep(3)
    assert ranks[0]("store.down_ranks(), store['key']") == ([4], b"value")
    fresh = net.process(2, node="n1")
    print("a new guest on the same host reads", fresh("holdfast.attach()['key']"))
    began = time.time()
    got = guest("store['key']", 50)
    print(f"the old guest's get gives {got} after {time.time() - began:.1f} s")
    return (
        got != b"value"
        and "the guest can reach every healthy rank, but stays with the one that is cut off"
    )


run(scenario)
