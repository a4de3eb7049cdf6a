"""One link that drops large packets makes calls on coded blocks fail for as long as it lasts, on all ranks.

Eight nodes read slices and whole blocks of 3 MiB, and overwrite some, at a light pace. The link between two
nodes that share no range drops packets of over 1,000 bytes, as with a wrong MTU. Neither end is ever suspended,
and the link is not routed around: long after, calls still end Unavailable, also on ranks at neither end, though
every block has three fragments to spare. With whole copies, those ranks are not affected.

Promise: docs/recovery.md (a link that drops large packets and holds up calls has an end suspended
within 10 s; others are routed around).
The control spoils no link.
"""

# Needs: root.

import os
import random
import time

from lab import CONTROL, MiB, run, say, timed

KEYS, SIZE = [f"block/{n}" for n in range(32)], 3 * MiB


def write(store):
    return {timed(store.put, key, os.urandom(SIZE))[0] for key in KEYS}


def use(store, seconds):
    end, results = time.monotonic() + seconds, []
    while time.monotonic() < end:
        key = random.choice(KEYS)
        calls = [
            (store.get, key),
            (store.get_range, key, MiB, MiB),
            (store.put, key, os.urandom(SIZE)),
        ]
        results.append(timed(*random.choice(calls))[0])
        time.sleep(0.1)
    return len(results), len(results) - results.count("ok")


def use_all(ranks, seconds):
    for rank in ranks:
        rank.start(use, seconds)
    return [rank.answer() for rank in ranks]


def scenario(job):
    ranks = job.launch(8, wired=True, memory="1GiB")
    assert ranks[0](write) == {"ok"}
    holders = job.holders(KEYS[0])
    ends = holders[0], max(set(range(8)) - set(holders))
    for here, there in [] if CONTROL else [ends, ends[::-1]]:
        rule = f"ip saddr 10.9.0.{there + 1} meta length > 1000 drop"
        job.hosts[here].nft(
            f"table ip mtu {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}\n"
        )
    use_all(ranks, 20)
    counts = use_all(ranks, 40)
    up = job.status()["ranks"]["up"]
    say(f"ends {ends}; calls and failures of each rank from 20 to 60 s: {counts}; {up} ranks up")
    failed = sum(failed for rank, (_, failed) in enumerate(counts) if rank not in ends)
    if failed > 2:
        return f"20 to 60 s after the link went bad, {failed} calls failed on ranks at neither end; {up} of 8 are up"


if __name__ == "__main__":
    run(scenario)
