"""With one link cut, an empty store refuses puts, for as long as the cut lasts.

Sixteen nodes have 64 MiB each. The link between two of them is cut; all other links work. A third rank puts
a block and erases it, again and again. One end of the cut keeps fragments for the other's range, and never
hears that they are erased. Once it is full, new keys end Full in every range that it holds, which is a
quarter of all keys. Nothing is left to erase, nobody is suspended, and `status` says safe.

Promise: docs/recovery.md (a cut link's end is suspended, or the link is routed around), and
docs/api.md (erasing cures Full).
The control cuts no link.
"""

# Needs: root.

import os
import time

from lab import CONTROL, MiB, run, say, timed


def put_and_erase(store, key, seconds):
    value, end, done = os.urandom(4 * MiB), time.monotonic() + seconds, {}
    while time.monotonic() < end:
        how = timed(store.put, key, os.urandom(8) + value)[0]
        done[how] = done.get(how, 0) + 1
        store.erase(key)
        time.sleep(0.01)
    return done


def refused_small_puts(store):
    return [timed(store.put, f"small/{n}", b"v" * 50_000)[0] for n in range(200)].count("Full")


def scenario(job):
    ranks = job.launch(16, wired=True, memory="64MiB", retry_for=20)
    primary, *followers = job.holders("block")
    keeper = max(set(range(16)) - {primary, *followers})
    writer = ranks[followers[0]]
    assert set(writer(put_and_erase, "block", 1)) == {"ok"}
    if not CONTROL:
        job.hosts[keeper].nft(f"""table ip cut {{
            chain in {{ type filter hook input priority 0; ip saddr 10.9.0.{primary + 1} drop; }}
            chain out {{ type filter hook output priority 0; ip daddr 10.9.0.{primary + 1} drop; }}
        }}\n""")
    say("blocks:", writer(put_and_erase, "block", 10))
    time.sleep(35)
    full = writer(refused_small_puts)
    status = job.status()
    say(f"35 s later: {status['data']}, {status['memory']}")
    if full:
        return f"45 s after the cut, {full} of 200 puts of 50 KB in an empty store end Full; status says {status['verdict']}"


if __name__ == "__main__":
    run(scenario)
