"""With a primary cut off from two keepers, an idle job rewrites that primary's blocks every 10 s, for ever.

Sixteen nodes have 10+6 blocks. The links from one node to two others, with which it shares no range, are cut. It
puts blocks of its own range, and the job then does nothing. Each block lacks two fragments, so it is gathered and
written again, to the same keepers, and then lacks the same two. Nobody is suspended, and `status` says safe.

Promise: docs/recovery.md (a cut link's end is suspended, or the link is routed around), and
docs/guarantees.md (no storm of re-replication).
The control cuts one link.
"""

# Needs: root.

import os
import time

from lab import CONTROL, MiB, run, say, timed

NODES = 16


def write(store, keys):
    return {timed(store.put, key, os.urandom(4 * MiB))[0] for key in keys}


def mib_sent(job):
    lines = (job.sh(node, "cat", "/proc/net/dev").split("eth0:")[1] for node in range(NODES))
    return sum(int(line.split()[8]) for line in lines) >> 20


def scenario(job):
    ranks = job.launch(NODES, wired=True, memory="1GiB", retry_for=20)
    primary, *followers = job.holders("block")
    keys = [job.key_where(f"block{n}/", lambda holders: holders[0] == primary) for n in range(8)]
    for keeper in sorted(set(range(NODES)) - {primary, *followers})[-1 if CONTROL else -2 :]:
        for here, there in (primary, keeper), (keeper, primary):
            rule = f"ip saddr 10.9.0.{there + 1} drop"
            job.hosts[here].nft(
                f"table ip cut{there} {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}\n"
            )
    assert ranks[primary](write, keys) == {"ok"}
    time.sleep(45)
    before = mib_sent(job)
    time.sleep(30)
    sent = mib_sent(job) - before
    say(f"{sent} MiB sent in 30 s; {job.status()['verdict']}")
    if sent > 64:
        return f"45 to 75 s after its last call, a job with 32 MiB of blocks sent {sent} MiB"


if __name__ == "__main__":
    run(scenario)
