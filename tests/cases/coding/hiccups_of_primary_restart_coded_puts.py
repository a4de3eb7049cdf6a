"""Coded puts that need 4 s never finish while their primary freezes for 0.2 s every 2 s.

All links carry 50 Mbit/s. Two ranks each put a block of 16 MiB to one range, with `retry_for`. A
third rank makes small calls to that range. The primary freezes for 0.2 s every 2 s, which is too
little for a suspension. Each freeze makes both uploads begin again from nothing, so both puts end
`Unavailable` after 20 s, having sent their blocks several times over.

Breaks C16 (api.md: a retried put "continues from where the transfer has got to") and api.md's "With
`retry_for`, a burst of calls simply takes as long as the network needs".

Cause (read): a late small call makes a follower take over as deputy. `Range::enter_ballot` then
destroys the `Primary`, with the pending stripes and failed tries of its `CodedWrites`. When the
same rank leads again a moment later it names new stripes, and drops the delivered fragments as
orphans.

The control has the same freezes, but no small calls, so nobody takes over. Needs root.
"""

# Needs: root.

import time

from lab import CONTROL, MiB, put, run, say

NODES = 10


def poll(store, key, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        store.put(key, b"x")
        time.sleep(0.005)


def scenario(job):
    ranks = job.launch(NODES, domains=5, wired=True, memory="256MiB", retry_for=20)
    primary, *_ = holders = job.holders("small")
    first, second, poller, *_ = (rank for rank in range(NODES) if rank not in holders)
    keys = {
        w: job.key_where(f"block/{w}/", lambda found: found == holders) for w in (first, second)
    }
    if not CONTROL:
        ranks[poller].start(poll, "small", 22)
    for node in range(NODES):
        job.shape(node, 50)
    for writer, key in keys.items():
        ranks[writer].start(put, key, 16 * MiB)
    while not all(ranks[writer].done() for writer in keys):
        time.sleep(2)
        ranks[primary].pause()
        time.sleep(0.2)
        ranks[primary].resume()
    ends = [ranks[writer].answer() for writer in keys]
    sent = [
        int(job.sh(writer, "cat", "/proc/net/dev").split("eth0:")[1].split()[8]) // MiB
        for writer in keys
    ]
    say(ends, "MiB sent:", sent, "view", job.status()["job"]["view"])
    if any(how != "ok" for how, _ in ends):
        return f"the puts ended {ends}, after their nodes had sent {sent} MiB"


if __name__ == "__main__":
    run(scenario)
