"""If two nodes have slow links, each returns from its suspension while its link is still slow, so
the job never gets rid of them, and large puts keep failing.

Two of 8 nodes get 10 Mbit/s. --control slows only one.
"""
# Needs: root.

import re
import time

from lab import CONTROL, put, run

SLOW = [2] if CONTROL else [2, 3]


def put_blocks(store, seconds):
    end, results = time.monotonic() + seconds, []
    while time.monotonic() < end:
        results.append(put(store, f"block{time.monotonic_ns() % 23}", 4_000_000)[0])
        time.sleep(0.1)
    return results


def scenario(job):
    ranks = job.launch(8, wired=True, copies=4)
    assert set(ranks[0](put_blocks, 1)) == {"ok"}
    for node in SLOW:
        job.shape(node, 10)
    for _ in range(20):
        ranks[0](put_blocks, 2)
        returns = re.findall(r" node n[23] ", "".join(re.findall(r"back up:[^;\n]*", job.events())))
        if returns:
            break
    assert "now suspended" in job.events()
    return returns and f"a node returned {len(returns)} time(s) while its link was still slow"


if __name__ == "__main__":
    run(scenario)
