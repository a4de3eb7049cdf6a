"""A start of over 64 ranks with one blocked link now waits out HOLDFAST_TIMEOUT, and names a healthy rank."""

# Needs: root.
# The rule: if a second round of all networks fails, so does the start, with the reason, and (S2)
# each rank gets the same message. Host n5 drops all from n1. That takes about 25 s to say.
# In the control the job has 60 ranks, and so no collector.

import time

from job import run
from machines import Machines
from place import CONTROL

PER_HOST, TIMEOUT = 10 if CONTROL else 12, 50


def scenario(job):
    machines = Machines(job)
    for host in range(6):
        machines.add(f"n{host}")
    rule = f"ip saddr {machines.ip('n1')} drop"
    machines.nft(
        "n5", f"table ip f {{ chain i {{ type filter hook input priority 0; {rule}; }}; }}"
    )
    size, began = 6 * PER_HOST, time.time()
    ranks = [machines.spawn(r, size, f"n{r // PER_HOST}", timeout=TIMEOUT) for r in range(size)]
    first = ranks[0].answer(TIMEOUT + 30)
    took = time.time() - began
    texts = {first, *(rank.answer() for rank in ranks[1:])}
    print(f"after {took:.0f} s:", *texts, sep="\n")
    assert first.startswith("open failed")
    return took >= TIMEOUT and f"the start failed only at its timeout, in {len(texts)} ways"


run(scenario)
