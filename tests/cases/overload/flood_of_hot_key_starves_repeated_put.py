"""Beside a flood of writes to two hot keys, a put that is repeated at once fails for over 30 s.

128 ranks with hops run on 32 nodes of 25 Mbit/s. All of them queue puts of 16 KiB on two keys, at
eight times what the primaries' links carry. One of those nodes loses power. Each rank also has a
thread that puts a hot key with a blocking call, and repeats it until it succeeds. The two keys take
over 100 newer puts a second all the while.

Breaks docs/guarantees.md (every key is writable within 30 s) and docs/api.md (the oldest calls go
first).
--control offers a fifth of what the links carry, and cuts no power. --no-deaths only floods.
--apart leaves the flood to half of the ranks, and the repeated puts to the others.
Needs root, g++ and NumPy.
"""

# Needs: root.
# Needs: quiet cores.

import sys
import time

from stressed import CONTROL, Keys, option, run, say

FLOOD, HOT, OTHERS = 1, 2, 3
NODES, PER_NODE, MBIT, SIZE, SECONDS = 32, 4, 25, 16384, option("seconds", 150)


def scenario(job):
    job.begin(NODES, PER_NODE, 4, links=24)
    small = Keys(1000, 20 * job.size, 64, 64)
    job.fill(small)
    node_of = lambda n: job.holders(f"k{n}")[0] // PER_NODE  # noqa: E731
    first = next(n for n in range(999) if node_of(n) != node_of(n + 1))
    hot, victim = Keys(first, 2, SIZE, SIZE), node_of(first)
    for node in range(NODES):
        job.shape(node, MBIT)
    healthy = job.living(job.ranks_of([victim]))
    job.watch(healthy[::40])
    carried = 2 * MBIT * 125000 / SIZE
    offered = carried * (0.05 if CONTROL else option("times", 8.0))
    job.stream("ask", OTHERS, healthy, small, puts=0.5, rate=0.5, patience=31)
    repeaters = healthy[::2] if "--apart" in sys.argv else healthy
    flooders = job.living(repeaters if "--apart" in sys.argv else ())
    job.stream("ask", HOT, repeaters, hot, puts=1, rate=0.5, patience=31)
    job.stream("offer", FLOOD, flooders, hot, puts=1, rate=offered / len(flooders))
    say(f"the cores are {job.busy(5):.0%} busy")

    began = job.now()
    if not CONTROL and "--no-deaths" not in sys.argv:
        job.power_off([victim])
    while job.now() < began + (35 if CONTROL else SECONDS) and job.figures(HOT)["stall"] <= 30:
        time.sleep(0.5)
    job.check_answers()
    for name, kind in {"the flood": FLOOD, "repeated puts": HOT, "other keys": OTHERS}.items():
        say(f"{name}:", job.figures(kind, began))
    got = job.figures([HOT, OTHERS])
    if got["stall"] > 30:
        return f"a repeated put had no success for {got['stall']} s"
    if got["slowest"] > 2:
        return f"a call took {got['slowest']} s"
    if down := job.seen_down():
        return f"healthy ranks were suspended: {down}"


if __name__ == "__main__":
    run(scenario)
