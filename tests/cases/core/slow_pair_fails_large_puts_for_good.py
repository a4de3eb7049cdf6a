"""If only the path between two holders is slow, most puts of blocks in their ranges fail for good.

The path between a primary and one follower carries 10 Mbit/s, and all others are at full speed.
--lossy has it lose a fifth of its packets instead. --control slows nothing.
"""
# Needs: root.

import sys
import time

from lab import CONTROL, put, run, say

LOSSY = "--lossy" in sys.argv
SIZE = 1_000_000 if LOSSY else 4_000_000


def until_puts_work(store, key, size):
    """The seconds until ten puts in a row have succeeded, or None after 30."""
    began, in_a_row = time.monotonic(), 0
    while in_a_row < 10:
        if time.monotonic() > began + 30:
            return None
        in_a_row = in_a_row + 1 if put(store, key, size)[0] == "ok" else 0
        time.sleep(0.3)
    return round(time.monotonic() - began, 1)


def spoil(job, node, peer):
    if LOSSY:
        rule = f"ip saddr 10.9.0.{peer + 1} numgen random mod 100 < 20 drop;"
        chain = f"chain input {{ type filter hook input priority 0; {rule} }};"
        return job.sh(node, "nft", "-f", "-", text=f"table ip loss {{ {chain} }}\n")
    rules = f"""qdisc add dev eth0 root handle 1: htb default 0
class add dev eth0 parent 1: classid 1:1 htb rate 10mbit quantum 1514
filter add dev eth0 parent 1: protocol ip u32 match ip dst 10.9.0.{peer + 1} flowid 1:1
"""
    return job.sh(node, "tc", "-batch", "-", text=rules)


def scenario(job):
    ranks = job.launch(8, wired=True)
    holders = job.holders("block")
    primary, follower = holders[:2]
    writer = ranks[next(n for n in range(8) if n not in holders)]
    assert writer(put, "block", SIZE)[0] == "ok"
    time.sleep(2)
    if not CONTROL:
        spoil(job, primary, follower)
        spoil(job, follower, primary)
    took = writer(until_puts_work, "block", SIZE)
    say(f"ten puts in a row had succeeded after {took} s")
    if took is None:
        return f"a third node's puts of {SIZE} bytes still failed after 30 s"


if __name__ == "__main__":
    run(scenario)
