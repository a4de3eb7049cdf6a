"""Nodes that lose 30% of the packets that they send are not suspended for it, and puts starve.

--control has the same nodes lose 30% of the packets that they get.
"""
# Needs: root.

import threading
import time
from concurrent.futures import ThreadPoolExecutor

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


def longest_stay(store, ranks):
    """The longest that one of the ranks was up on end. A lossy node does return now and then."""
    began = time.monotonic()
    last_down, longest = dict.fromkeys(ranks, began), 0
    while (now := time.monotonic()) < began + SECONDS:
        longest = max(longest, now - min(last_down.values()))
        last_down.update((rank, now) for rank in store.down_ranks() if rank in ranks)
        time.sleep(0.1)
    return round(longest, 1)


def both(store, keys, ranks):
    with ThreadPoolExecutor() as pool:
        stay = pool.submit(longest_stay, store, ranks)
        return longest_wait(store, keys), stay.result()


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
        rank.start(both, [f"k{n}" for n in range(16)], weak)
    waits, stays = zip(*(rank.answer() for rank in healthy))
    say(f"weak nodes {weak} stayed in for up to {max(stays)} s; longest waits {waits}")
    if max(stays) > 12:
        return f"a lossy node stayed in for {max(stays)} s; a repeated put waited {max(waits)} s"


if __name__ == "__main__":
    run(scenario)
