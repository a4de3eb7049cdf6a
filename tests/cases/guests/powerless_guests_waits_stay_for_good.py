"""The waits of guests whose host lost power stay at their gateway for good, and shut out its own.

Twelve guests of one rank had 10,000 waits each. Half a minute later the rank starts 125,000.
With --control the guests are killed on a host that stays on.
"""

# Needs: root.

import os
import time

from job import opened
from lab import CONTROL, run, say

NODES, GUESTS = 4, 12


def start_waits(store, count):
    """Returns how many ended at once."""
    import holdfast

    store.waits = store.queue()
    store.waits.submit([holdfast.Call.wait(f"{os.getpid()}/{n}", 0, None) for n in range(count)])
    try:
        return len(store.waits.collect(0.2))
    except holdfast.Timeout:
        return 0


def scenario(lab):
    lab.wire(NODES + 1)
    gateway = lab.launch(NODES, retry_for=60)[0]
    lab.settings["node"] = "n0"  # So that all guests choose rank 0, from a host of their own.
    guests = opened([lab.spawn(None, NODES) for _ in range(GUESTS)])
    assert [guest(start_waits, 10_000) for guest in guests] == [0] * GUESTS
    time.sleep(2)
    if not CONTROL:
        lab.lose(NODES, 100)
    for guest in guests:
        guest.kill()
    time.sleep(32)
    say(refused := gateway(start_waits, 125_000))
    return refused > 0 and "32 s after its guests died, the rank's own waits were refused"


if __name__ == "__main__":
    run(scenario)
