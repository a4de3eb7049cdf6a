"""Nodes that lose 30% of the packets that they send are not suspended for it, and puts starve.

--control has the same nodes lose 30% of the packets that they get.
"""
# Needs: root.
# Expected to fail in some runs: bug 358.

import threading
import time

from lab import CONTROL, put, run, say

SECONDS = 30


def longest_wait(store, keys):
    waits, end = [], time.monotonic() + SECONDS

    def repeat(key):
        while (began := time.monotonic()) < end:
            while put(store, key, 8)[0] != "ok" and time.monotonic() < end:
                time.sleep(0.02)
            waits.append(time.monotonic() - began)
            time.sleep(0.25)

    threads = [threading.Thread(target=repeat, args=(key,)) for key in keys]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return round(max(waits), 1)


def scenario(job):
    ranks = job.launch(12, wired=True)
    weak = job.holders("k0")[:2]
    for node in range(12):
        if CONTROL and node in weak:
            job.lose(node, 30)
        elif (
            not CONTROL
        ):  # At the receivers, as a sender's TCP would notice a drop on its own host.
            senders = ", ".join(f"10.9.0.{n + 1}" for n in weak if n != node)
            rule = f"ip saddr {{ {senders} }} numgen random mod 100 < 30 drop;"
            chain = f"chain input {{ type filter hook input priority 0; {rule} }};"
            job.sh(node, "nft", "-f", "-", text=f"table ip loss {{ {chain} }}\n")
    healthy = [rank for n, rank in enumerate(ranks) if n not in weak]
    for rank in healthy:
        rank.start(longest_wait, [f"k{n}" for n in range(16)])
    time.sleep(12)
    up = job.status()["ranks"]["up"]
    waits = [rank.answer() for rank in healthy]
    say(f"weak nodes {weak}; {up} of 12 up after 12 s; longest waits {waits}")
    if up > 10:
        return f"{up - 10} of 2 lossy nodes were still in after 12 s; a repeated put waited {max(waits)} s"


if __name__ == "__main__":
    run(scenario)
