"""After the loss of a domain, a range's blocks are never repaired while its primary has hiccups.

Sixteen nodes on links of 50 Mbit/s lose one of four domains. One range has a block of 16 MiB, whose
rewrite needs 5 s, and some small blocks. A rank makes small calls to that range. Its primary
freezes for 0.2 s every 2 s, which is too little for a suspension. Each freeze begins the rewrite
again, and the small blocks wait behind it. So the job is still DEGRADED after 30 s, and the loss of
a second domain then takes all those blocks.

Breaks R1 and E5 (recovery.md: the job handles the loss of a domain by itself, and repairs blocks).

Cause (read): a late small call makes a follower take over as deputy. `Range::enter_ballot` then
destroys the `Primary`, with the job of its `Rewrites` and the stripe that was being scattered. When
the same rank leads again a moment later, it names a new stripe for the same block.

The control has the same freezes, but no small calls, so nobody takes over. Needs root.
"""

# Needs: root.

import time

from lab import CONTROL, MiB, put_surely, run, say

NODES, LARGE = 16, "a/large"  # It is the first to be rewritten.


def stock(store, key, size):
    put_surely(store, key, bytes(size))


def poll(store, key, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        store.put(key, b"x")
        time.sleep(0.005)


def count_lost(store, keys):
    import holdfast

    return sum(isinstance(item, holdfast.Error) for item in store.get_many(keys))


def scenario(job):
    ranks = job.launch(NODES, domains=4, wired=True, memory="256MiB", retry_for=4)
    primary, *_ = holders = job.holders(LARGE)
    small, *keys = (job.key_where(f"b/{n}/", lambda found: found == holders) for n in range(4))
    for key, size in (LARGE, 16 * MiB), *((key, 140_000) for key in keys):
        assert ranks[primary](stock, key, size) is None
    assert job.until_safe(NODES)["blocks"]["coded"] == 4
    for node in range(NODES):
        job.shape(node, 50)
    first, second, third = (
        [n for n in range(NODES) if n % 4 == (primary + d) % 4] for d in (1, 2, 3)
    )
    client = ranks[next(node for node in third if node not in holders)]

    for node in first:
        ranks[node].process.kill()
    if not CONTROL:
        client.start(poll, small, 30)
    began = time.monotonic()
    while time.monotonic() < began + 30:
        time.sleep(1.7)
        if (status := job.status())["verdict"] == "safe":
            say("safe after", round(time.monotonic() - began), "s")
            return None
        ranks[primary].pause()
        time.sleep(0.2)
        ranks[primary].resume()
    assert status["ranks"]["up"] == NODES - len(first), status["ranks"]

    for node in second:
        ranks[node].process.kill()
    time.sleep(2)
    lost = ranks[primary](count_lost, keys)
    return f"30 s after the loss, the job was {status['verdict']}; a second domain took {lost} of 3 small blocks"


if __name__ == "__main__":
    run(scenario)
