"""While one guest reads a large value over a slow link, the other guests of its gateway can neither
put nor get a block: their calls end `Unavailable`, though their links and all ranks are idle.

The slow guest is a monitor with `retry_for`, on a host with no rank and a link of 20 Mbit/s, and gets
one value of 48 MiB. Each node has a guest that puts and gets 64 KiB. The budget is 512 MiB.
With --paused its link is fast. It puts the value, and is stopped for 0.5 s again and again, as a
process is that has used up its share of processor time. (One long pause costs the others 0.6 s.)

Promise: the manual (a slow link delays only its own calls) and docs/concepts.md (guests make the
same calls).
With --control the monitor is neither slowed down nor stopped, and repeats its call all the time.
Needs: root and tc.
"""

# Needs: root.

import collections
import os
import sys
import time

from job import opened
from lab import CONTROL, MiB, get, put, run, say, timed

NODES = 5
SECONDS = 12
PAUSED = "--paused" in sys.argv


def store_field(store):
    return timed(store.put, "field", os.urandom(48 * MiB))


def monitor(store, writes):
    end, ends, value = time.monotonic() + SECONDS, [], bytes(48 * MiB)
    while time.monotonic() < end:
        ends.append(timed(store.put, "field", value) if writes else get(store, "field"))
    return ends


def work(store, key):
    end, ends = time.monotonic() + SECONDS, []
    while time.monotonic() < end:
        ends += [put(store, key, 64 << 10), get(store, key)]
        time.sleep(0.02)
    return ends


def tally(ends):
    return dict(collections.Counter(how for how, _ in ends))


def scenario(lab):
    lab.wire(NODES + 1)  # The last host has no rank.
    ranks = lab.launch(NODES, memory="512MiB")
    guests = opened([lab.spawn(None, node=node) for node in range(NODES)])
    (slow,) = opened([lab.spawn(None, node=NODES, retry_for=60)])
    assert slow(store_field)[0] == "ok"
    if not CONTROL and not PAUSED:
        lab.shape(NODES, 20)

    slow.start(monitor, PAUSED)
    for n, worker in enumerate(ranks + guests):
        worker.start(work, f"block/{n}")
    while PAUSED and not CONTROL and not guests[0].done():
        time.sleep(0.002)
        slow.pause()
        time.sleep(0.5)
        slow.resume()
    own = tally(sum((rank.answer() for rank in ranks), []))
    ends = [tally(guest.answer()) for guest in guests]
    read = slow.answer()
    say(f"the monitor made {len(read)} calls, the last {read[-1]}; the ranks' own calls: {own}")
    say(f"the calls of each node's guest: {ends}")
    assert set(own) == {"ok"} and ranks[0]("store.down_ranks()") == []
    failed = sum(count for each in ends for how, count in each.items() if how != "ok")
    return failed and f"{failed} calls of a guest failed because another guest was slow"


if __name__ == "__main__":
    run(scenario)
