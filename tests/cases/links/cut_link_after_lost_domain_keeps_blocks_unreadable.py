"""After the loss of a domain, one cut link keeps blocks unreadable for as long as it lasts.

Nine nodes in three domains hold 5+4 blocks. One node crashes and is restarted, and `status` says safe. Then the
link between two other nodes is cut, and the third domain is lost. Each block still has five fragments on running
nodes, and four of the six survivors can reach all of them. But the council suspends the end of the cut that the
blocks need, and leaves the other end as their primary. It cannot gather them, and nothing moves them to one that
could. Most of their gets end Unavailable, on every rank, and `status` advises `holdfast recover`. Two cut links do the same with
no earlier crash; `close` of a job that saves itself then did not return in 100 s.

Promise: docs/guarantees.md (a job outlives a domain unaided), CHANGELOG.md, and docs/recovery.md (a
cut link's end is suspended, or it is routed around).
The control cuts no link.
"""

# Needs: root.

import random
import time

from job import opened
from lab import CONTROL, MiB, run, say, timed

KEYS = [f"block/{n}" for n in range(48)]


def block(key):
    return random.Random(key).randbytes(MiB)


def write(store):
    return {timed(store.put, key, block(key))[0] for key in KEYS}


def unreadable(store, keys):
    failed = []
    for key, item in zip(keys, store.get_many(keys)):
        if isinstance(item, Exception):
            failed.append(key)
        else:
            assert item.value == block(key), key
    return failed


def scenario(job):
    ranks = job.launch(9, domains=3, wired=True, memory="1GiB")
    assert ranks[0](write) == {"ok"}
    ranks[2].kill()
    ranks[2] = opened([job.spawn(2)])[0]
    job.until_safe(9)
    for here, there in [] if CONTROL else [(4, 8), (8, 4)]:
        rule = f"ip saddr 10.9.0.{there + 1} drop"
        job.hosts[here].nft(
            f"table ip cut {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}\n"
        )
    for rank in ranks[0::3]:
        rank.kill()
    # Blocks are read all the while, so that the job can notice the cut.
    end = time.monotonic() + 35
    while time.monotonic() < end:
        ranks[1](unreadable, KEYS)
        time.sleep(1)
    failed = [key for reader in (1, 2, 5, 7) * 2 for key in ranks[reader](unreadable, KEYS)]
    stuck = {key for key in failed if failed.count(key) >= 4}
    say(f"{len(failed)} gets failed;", job.tool("status").splitlines()[0])
    if stuck:
        return f"over 35 s after the loss, {len(stuck)} of {len(KEYS)} blocks fail at least half of their gets"


if __name__ == "__main__":
    run(scenario)
