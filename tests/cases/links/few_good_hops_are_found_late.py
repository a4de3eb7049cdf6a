"""If a node's large packets pass only within its domain, its gets of 40 KB fail for over 30 s.

The three other nodes of its domain reach everybody. But every node passes a small probe.

Promise: docs/recovery.md (a suspended rank's own calls still work; all else is routed around a bad link).
--control spoils only its link to node 0.
Needs root, ip, nft and nsenter.
"""

# Needs: root.

import time

from cuts import DROP_LARGE, spoil
from lab import CONTROL, run, say

NODES, DOMAINS, READER = 40, 10, 39
KEYS = [f"k{number}" for number in range(80)]
PATIENCE = 35


def stock(store):
    for key in KEYS:
        store.put(key, bytes(40_000))


def failed_gets(store):
    return sum(isinstance(each, Exception) for each in store.get_many(KEYS))


def scenario(job):
    ranks = job.launch(NODES, domains=DOMAINS, wired=True)
    assert ranks[0](stock) is None and ranks[READER](failed_gets) == 0
    for node in range(1 if CONTROL else NODES):
        if node % DOMAINS != READER % DOMAINS:
            spoil(job, READER, node, DROP_LARGE)
    end, failed = time.monotonic() + PATIENCE, [ranks[READER](failed_gets)]
    while failed[-1] and time.monotonic() < end:
        ranks[0]("put_many", [(key, bytes(40_000)) for key in KEYS])  # The job's other work.
        failed.append(ranks[READER](failed_gets))
        time.sleep(0.2)
    say(f"of each {len(KEYS)} gets, these failed: {failed};", job.status()["ranks"])
    return failed[-1] and f"{failed[-1]} of {len(KEYS)} gets still failed after {PATIENCE} s"


if __name__ == "__main__":
    run(scenario)
