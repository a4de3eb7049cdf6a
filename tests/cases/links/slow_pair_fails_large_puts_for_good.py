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


def put_blocks(store, key, size):
    began, results = time.monotonic(), []
    while time.monotonic() < began + 40:
        results.append((round(time.monotonic() - began), put(store, key, size)[0]))
        time.sleep(0.3)
    return results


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
    late = [how for at, how in writer(put_blocks, "block", SIZE) if at > 25]
    failed = sum(how != "ok" for how in late)
    say(f"after 25 s, {failed} of {len(late)} puts failed; status says {job.status()['verdict']}")
    if failed > len(late) / 3:
        return f"{failed} of {len(late)} puts of {SIZE} bytes still failed after 25 s"


if __name__ == "__main__":
    run(scenario)
