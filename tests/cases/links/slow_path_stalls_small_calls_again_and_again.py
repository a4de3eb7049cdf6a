"""A slow path between two holders stops the small calls of their ranges, again and again.

Nine nodes in three domains keep three copies of 720 MB. The paths between two of the domains carry
10 Mbit/s, and a third one's rank puts blocks of 4 MB. One holder is suspended, its ranges stop
until they are copied, it returns before that, and so on.
--pair slows just one path. --control slows nothing.
"""
# Needs: root.

import sys
import time

from lab import CONTROL, put, run, say

SECONDS = 36


def fill(store, rank):
    for n in range(80):
        store.put(f"f{rank}.{n}", b"x" * 1_000_000)


def stalls(store, key):
    """The gaps of over 2 s between small puts that succeeded."""
    last, gaps, end = time.monotonic(), [], time.monotonic() + SECONDS
    while time.monotonic() < end:
        if put(store, key, 8)[0] == "ok":
            gaps.append(time.monotonic() - last)
            last = time.monotonic()
        time.sleep(0.1)
    return [round(gap, 1) for gap in [*gaps, time.monotonic() - last] if gap > 2]


def put_blocks(store, key):
    results, end = [], time.monotonic() + SECONDS
    while time.monotonic() < end:
        results.append(put(store, key, 4_000_000)[0])
        time.sleep(0.3)
    return f"{results.count('ok')} of {len(results)}"


def slow(job, nodes, peers):
    rules = "qdisc add dev eth0 root handle 1: htb default 0\n"
    rules += "class add dev eth0 parent 1: classid 1:1 htb rate 10mbit quantum 1514\n"
    for peer in peers:
        rules += f"filter add dev eth0 parent 1: protocol ip u32 match ip dst 10.9.0.{peer + 1} flowid 1:1\n"
    for node in nodes:
        job.sh(node, "tc", "-batch", "-", text=rules)


def scenario(job):
    ranks = job.launch(9, domains=3, wired=True, copies=3, memory="1GiB")
    for n, rank in enumerate(ranks):
        rank(fill, n)
    block = job.key_where("block", lambda holders: holders[0] % 3 and holders[1] % 3)
    holders = job.holders(block)
    small = job.key_where("small", lambda others: others == holders)
    ends = [
        [end] if "--pair" in sys.argv else [n for n in range(9) if n % 3 == end % 3]
        for end in holders[:2]
    ]
    if not CONTROL:
        slow(job, *ends)
        slow(job, *ends[::-1])
    watcher, writer = [ranks[n] for n in (0, 3, 6) if n not in holders]
    watcher.start(stalls, small)
    blocks = writer(put_blocks, block)
    gaps = watcher.answer()
    say(f"{blocks} blocks were put; puts of 8 bytes stalled for {gaps} s")
    if len(gaps) > 1 or sum(gaps) > 15:
        return f"puts of 8 bytes stalled for {gaps} s of {SECONDS}"


if __name__ == "__main__":
    run(scenario)
