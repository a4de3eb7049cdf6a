"""A path that slows while it carries blocks stops the small calls of its ranges for many seconds.

Nine nodes in three domains keep three copies. One rank puts blocks of 8 MB at full speed, from
three threads. The path between the key's first two holders then falls to 10 Mbit/s, at the switch,
which keeps Linux's usual queue of 1,000 packets. Another rank repeats calls of 16 bytes. Much
depends on what is under way at that instant, so the path is slowed up to five times.

Breaks docs/api.md (small calls pass large ones) and the manual (a slow link delays only its own
calls).
Cause, the queue measured and the rest read: PathLimits::allows (transfer/path_limits.cpp) lets a
sender owe what it has just delivered at full speed. So 3 to 4 MB enter the path's queue, and more
follow from the socket. Small packets wait behind them. Neither node can be suspended, and small
calls are not routed around. With a queue of only 160 KB there was no stall.
--control slows nothing.
Needs root, g++ and NumPy.
"""

# Needs: root.
# Needs: quiet cores.
# Expected to fail in some runs: bug 2117.

import re
import time

from stressed import CONTROL, Keys, option, run, say

BLOCKS, SMALL = 1, 2
SIZE, ROUNDS = 8_000_000, 5


def slow(job, ends):
    rules = ""
    for source, target in (ends, ends[::-1]):
        port = f"dev port{target}"
        rules += f"qdisc add {port} root handle 1: htb default 0\n"
        rules += f"class add {port} parent 1: classid 1:1 htb rate {option('mbit', 10)}mbit quantum 1514\n"
        rules += f"filter add {port} parent 1: protocol ip u32 match ip src 10.9.0.{source + 1} flowid 1:1\n"
    job.sh(None, "tc", "-batch", "-", text=rules)


def queued_mb(job):
    sizes = re.findall(r'"backlog":(\d+)', job.sh(None, "tc", "-s", "-j", "qdisc"))
    return round(max(map(int, sizes)) / 1e6, 1)


def key_where(job, start, test):
    return next(n for n in range(start, start + 2000) if test(job.holders(f"k{n}")))


def scenario(job):
    job.begin(9, 1, 3, copies=3)
    block = key_where(job, 0, lambda holders: holders[0] % 3 and holders[1] % 3)
    holders = job.holders(f"k{block}")
    small = key_where(job, 2000, lambda others: others == holders)
    watcher, writer = [n for n in (0, 3, 6) if n not in holders]
    job.stream("ask", SMALL, [watcher], Keys(small, 1, 16, 16), puts=0.5, rate=20)
    job.stream("ask", BLOCKS, [writer], Keys(block, 1, SIZE, SIZE), puts=1, threads=3, patience=3)
    for _ in range(ROUNDS):
        time.sleep(3)
        if not CONTROL:
            slow(job, holders[:2])
        queues = []
        for _ in range(5):
            time.sleep(1)
            queues.append(queued_mb(job))
        say(f"MB in the path's queue, by second: {queues}")
        if job.figures(SMALL)["stall"] > 2:
            break
        for node in () if CONTROL else holders[:2]:
            job.sh(None, "tc", "qdisc", "del", "dev", f"port{node}", "root")
    job.join(SMALL, stop=True)
    job.check_answers()
    got = job.figures(SMALL)
    say("small calls:", got)
    if got["stall"] > 2:
        return f"calls of 16 bytes had no success for {got['stall']} s"


if __name__ == "__main__":
    run(scenario)
