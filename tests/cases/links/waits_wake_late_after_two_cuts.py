"""In a job with hops, waits wake over 3 s after their key's write once two links are cut.

Each rank has 2,000 waits. --control cuts nothing.
"""
# Needs: root.

import time

from lab import CONTROL, run, say

KEYS = [f"w{n}" for n in range(200)]
CUTS = [(8, 5), (11, 9)]


def hold(store):
    from holdfast import Call

    queue, last = store.queue(), 0
    queue.submit([Call.wait(key, 0, 45) for key in KEYS * 10])
    while queue.collect():
        last = time.monotonic()
    return last


def wake(store):
    left = KEYS
    while left:
        results = store.put_many([(key, b"x") for key in left])
        left = [key for key, result in zip(left, results) if not isinstance(result, int)]
    return time.monotonic()


def scenario(job):
    ranks = job.launch(16, wired=True, links=4)
    for rank in ranks[1:]:
        rank.start(hold)
    time.sleep(12)
    for cut in [] if CONTROL else CUTS:
        for node, peer in cut, cut[::-1]:
            rule = f"type filter hook input priority 0; ip saddr 10.9.0.{peer + 1} drop;"
            job.sh(node, "nft", "-f", "-", text=f"table ip cut {{ chain input {{ {rule} }}; }}\n")
    time.sleep(5)
    written = ranks[0](wake)
    late = max(rank.answer() for rank in ranks[1:]) - written
    say(f"the last wait woke {late:.1f} s after the last put")
    if late > 3:
        return f"a wait woke {late:.1f} s after its key's put was acknowledged"


if __name__ == "__main__":
    run(scenario)
