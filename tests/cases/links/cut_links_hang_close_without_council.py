"""In a job that has lost its council, cut links keep `close` from ever returning.

Four of nine ranks are left. One of them reaches the others, which are cut from each other.

Promise: docs/recovery.md (bad links are routed around; a job closes once all have finished or died).
--control cuts no link.
"""

# Needs: root.

import itertools

from job import Job, together
from network import Host
from place import CONTROL


def scenario(job):
    # All are on one host, as only its kernel can prove that a process has ended.
    host = Host()
    host.ip(*(f"addr add 10.9.0.{rank + 1} dev lo" for rank in range(9)))
    ranks = job.launch(9, lambda rank: {"address": f"10.9.0.{rank + 1}", "before": host.enter})
    for one, other in [] if CONTROL else itertools.permutations((0, 3, 6), 2):
        rule = f"ip saddr 10.9.0.{one + 1} ip daddr 10.9.0.{other + 1} drop"
        host.nft(f"table ip cut {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}\n")
    left = [ranks[rank] for rank in (0, 3, 6, 8)]
    for rank in ranks:
        if rank not in left:
            rank.process.kill()
    got = together(left, "store.close()", timeout=20)
    assert set(got) <= {None, "no answer"}, got
    return any(got) and f"close gave {got}"


if __name__ == "__main__":
    Job.play(scenario)
