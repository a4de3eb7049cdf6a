"""Across one cut link, a put_array that takes over 10 s begins again and again, and neither ends
nor fails.
"""

# Needs: root.

import time

from bridged import Bridged
from job import CONTROL, run, together


def scenario(job):
    net = Bridged(job)
    ranks = [
        net.process(max(0, r - 2), rank=r, size=5, node=f"n{r}", memory="1G") for r in range(5)
    ]
    assert together(ranks, "store = holdfast.open(retry_for=30)") == [None] * 5
    writer = 4
    if not CONTROL:  # One cut link, between ranks 3 and 4.
        net.cut(1, 2)
        for _ in range(20):
            together(ranks[3:], "len(store.put_many((f'key/{i}', b'') for i in range(50)))")
            time.sleep(0.3)
            if down := ranks[0]("store.down_ranks()"):
                break
        (writer,) = down
    # So that a small array takes as long as one of many gigabytes does on a real link.
    net.hosts[writer - 2].sh(
        "sh", "-c", "tc qdisc add dev eth0 root tbf rate 50mbit burst 64k latency 20ms"
    )
    began = time.time()
    assert ranks[writer]("store.put('block', bytes(4 << 20)) > 0") is True
    print(
        f"down: {ranks[0]('store.down_ranks()')}; a plain put of 4 MiB by rank {writer} takes {time.time() - began:.1f} s"
    )
    began = time.time()
    ranks[writer].start("store.put_array('field', numpy.ones(72 << 20, 'u1'))")
    begun = []  # The library's list of the key's uploads, which starts with the ID of the first.
    while (got := ranks[writer].answer(1)) == "no answer" and time.time() < began + 75:
        listed = ranks[0](
            "item = store.get(b'field\\0holdfast1/uploads'); item and item.value[1:8]"
        )
        if listed and listed not in begun:
            begun.append(listed)
    print(
        f"put_array of 72 MiB: {got} after {time.time() - began:.0f} s, and {len(begun)} uploads; down: {ranks[0]('store.down_ranks()')}"
    )
    return got == "no answer" and len(begun) > 1 and "put_array begins again and again"


run(scenario)
