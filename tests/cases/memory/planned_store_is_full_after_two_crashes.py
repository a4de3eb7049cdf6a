"""A store with the memory that `holdfast plan` sets is Full, and stays unsafe, after two node crashes.

Seven nodes get the plan's HOLDFAST_MEMORY for 1000 MiB of blocks, and hold that much. Two nodes crash.
The blocks are rewritten from 4+3 to 2+3, which takes twice the memory on each survivor, and more than the
plan allows. The job then replaces blocks by new ones, and erases each old one first.

Promise: docs/guarantees.md (after the promised faults every key is writable again),
docs/topology.md and docs/settings.md (take the budget from `holdfast plan`), and docs/guarantees.md
(the job outlives two nodes unaided).
The control kills one node.
"""

import os
import time

from lab import CONTROL, MiB, run, say, timed

NODES, BLOCKS = 7, 1000


def write(store, prefix, numbers, erased=None):
    results = []
    for n in numbers:
        if erased:
            store.erase(f"{erased}/{n}")
        results.append(timed(store.put, f"{prefix}/{n}", os.urandom(MiB))[0])
    return {how: results.count(how) for how in set(results)}


def scenario(job):
    plan = job.report(
        *f"plan --nodes {NODES} --data {BLOCKS}MiB --largest-value 1MiB".split(),
    )
    memory = f"{plan['memory_setting_mib']}MiB"
    ranks = job.launch(NODES, domains=NODES, memory=memory, retry_for=60)
    assert (puts := ranks[0](write, "old", range(BLOCKS))) == {"ok": BLOCKS}, puts
    job.until_safe(NODES)
    for rank in ranks[-1 if CONTROL else -2 :]:
        rank.kill()
    time.sleep(2)
    for _ in range(30):
        status = job.status()
        if status["verdict"] == "safe":
            break
        time.sleep(2)
    ratio = status["memory"]["fullest_rank_ratio"]
    say(f"{status['verdict']}; the fullest rank uses {ratio:.0%} of {memory}; {status['blocks']}")
    same = ranks[0](write, "old", range(100))
    new = ranks[0](write, "new", range(100), "old")
    say("overwrites:", same, "puts after an erase of as much:", new)
    if "Full" in same or "Full" in new or status["verdict"] != "safe":
        return f"with the planned {memory}, status says {status['verdict']}; overwrites {same}, new keys {new}"


if __name__ == "__main__":
    run(scenario)
