"""With one link cut, a keeper of fragments grows without bound while blocks are overwritten.

Sixteen nodes have 64 MiB each, and hold four blocks of 8 MiB. The link between the blocks' primary and
one keeper of their fragments is cut; all other links work. A third rank overwrites the blocks. The
keeper gets every new fragment and frees no old one, so it passes its budget many times over, and would
be killed for memory. `status` says safe all the while.

Promise: docs/settings.md (only the repair of an unavailable range exceeds the budget; buffers add
about 200 MiB), and docs/recovery.md (a cut link's end is suspended, or the link is routed around).
The control cuts no link.
"""

# Needs: root.

import os
import time

from lab import CONTROL, MiB, run, say, timed

BUDGET_MIB = 64
BUFFERS_MIB = 200 + BUDGET_MIB // 10
SECONDS = 60


def overwrite(store, keys, seconds):
    value, end, done = bytearray(os.urandom(8 * MiB)), time.monotonic() + seconds, {}
    while time.monotonic() < end:
        for key in keys:
            value[:8] = os.urandom(8)
            how = timed(store.put, key, value)[0]
            done[how] = done.get(how, 0) + 1
    return done


def scenario(job):
    ranks = job.launch(16, wired=True, memory=f"{BUDGET_MIB}MiB", retry_for=20)
    primary, *followers = job.holders("block0/0")
    keys = [job.key_where(f"block{n}/", lambda holders: holders[0] == primary) for n in range(4)]
    writer = ranks[followers[0]]
    keeper = max(set(range(16)) - {primary, *followers})
    assert set(writer(overwrite, keys, 1)) == {"ok"}
    job.until_safe(16)
    before = ranks[keeper].mib()
    if not CONTROL:
        job.hosts[keeper].nft(f"""table ip cut {{
            chain in {{ type filter hook input priority 0; ip saddr 10.9.0.{primary + 1} drop; }}
            chain out {{ type filter hook output priority 0; ip daddr 10.9.0.{primary + 1} drop; }}
        }}\n""")
    end, grown = time.monotonic() + SECONDS, 0
    while time.monotonic() < end and grown < 8 * BUDGET_MIB:
        puts = writer(overwrite, keys, 3)
        grown = max(grown, ranks[keeper].mib() - before)
        status = job.status()
        say(f"puts {puts}; rank {keeper} has grown by {grown} MiB; {status['verdict']}")
    if grown > BUDGET_MIB + BUFFERS_MIB:
        return (
            f"a keeper grew by {grown} MiB on a budget of {BUDGET_MIB} MiB, in a store of 32 MiB; "
            f"status says {status['verdict']}, with {status['ranks']['up']} ranks up"
        )


if __name__ == "__main__":
    run(scenario)
