"""If the cut-off node has several ranks, a guest still stays with one of them for as long as the
cut lasts.
"""

# Needs: root.

import time

from bridged import Bridged
from job import CONTROL, run, together

PER = 1 if CONTROL else 4


def scenario(job):
    net = Bridged(job)
    size = 5 + PER

    def name(r):
        return f"n{r}" if r < 5 else "n5"

    ranks = [net.process(int(r >= 5), rank=r, size=size, node=name(r)) for r in range(size)]
    assert together(ranks, "store = holdfast.open()") == [None] * size
    guests = [net.process(2, node="n5") for _ in range(8)]
    for i, guest in enumerate(guests):
        guest.must(f"store = holdfast.attach(retry_for={20 * (i % 2)})")
        assert guest("store.put('key', b'value')") > 0
    net.cut(1, 0)
    time.sleep(3)
    print(ranks[0]("store.down_ranks(), store['key']"))
    got = together(
        guests,
        """
began = time.time(); errs = []
while time.time() < began + 20:
    try: store.add('n'); break
    except holdfast.Error as e: errs.append(type(e).__name__)
round(time.time() - began, 1), len(errs), set(errs)""",
    )

    def sockets(h, flags):
        return net.hosts[h].sh("ss", flags).splitlines()

    rank_at = {
        line.split()[3]: r
        for line in sockets(1, "-tlnpH")
        for r, p in enumerate(ranks)
        if f"pid={p.process.pid}," in line
    }
    for guest, each in zip(guests, got):
        print(
            "seconds until a success, errors:",
            each,
            "cut-off gateway:",
            [
                rank_at.get(line.split()[4])
                for line in sockets(2, "-tnpH")
                if f"pid={guest.process.pid}," in line
            ],
        )
    return (
        any(t > 19 for t, _, _ in got)
        and "a guest that can reach every healthy rank stays with one that is cut off"
    )


run(scenario)
