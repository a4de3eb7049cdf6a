"""The job closes under a rank that runs, answers, and is making successful calls."""

# Needs: root.

import sys
import time

from job import run
from machines import Machines

CONTROL = "--control" in sys.argv  # The cut is to n3, and not to n4, which has the first seat.
SIZE = 6


def scenario(job):
    machines = Machines(job)
    ranks = [machines.spawn(r, SIZE, f"n{r}", domain=f"c{r // 2}") for r in range(SIZE)]
    for rank in ranks:
        assert (got := rank.answer()) == "open", got
    worker = ranks[0]
    time.sleep(1)
    worker.pause()
    time.sleep(1)
    worker.resume()
    time.sleep(2)  # So the council blames its end of the cut.
    far = machines.ip("n3" if CONTROL else "n4")
    machines.nft(
        "n0",
        f"""table ip cuts {{
        chain arriving {{ type filter hook input priority 0; ip saddr {far} drop; }}
        chain leaving {{ type filter hook output priority 0; ip daddr {far} drop; }}
    }}\n""",
    )
    began = time.time()
    while time.time() - began < 5:
        worker("put_many", [(f"k{i}", b"v") for i in range(30)])
    assert (down := ranks[1]("down_ranks")) == [0], down
    for rank in ranks[1:]:
        rank.start("close")
    good = bad = 0
    last = began
    while time.time() - began < 50:
        got = worker("put", f"k{(good + bad) % 30}", b"v")
        if got == "Closed":
            return (
                f"closed {time.time() - began:.0f} s after the cut, {time.time() - last:.2f} s after rank 0's "
                f"last acknowledged put; {good} puts had succeeded and {bad} failed"
            )
        if isinstance(got, int):
            good, last = good + 1, time.time()
        else:
            bad += 1
        time.sleep(0.05)
    print(f"{good} puts succeeded and {bad} failed")


run(scenario)
