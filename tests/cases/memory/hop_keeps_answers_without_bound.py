"""A hop that carries large answers round a cut link keeps them without bound."""

# Needs: root.


# Needs: root.

import os
import time

from lab import CONTROL, MiB, run, say, timed

COUNT, SIZE = int(os.environ.get("COUNT", 80)), int(os.environ.get("SIZE", 8))


def fill(store, keys):
    return {timed(store.put, key, os.urandom(SIZE * MiB))[0] for key in keys}


def read(store, keys):
    from collections import Counter

    from holdfast import Call

    return Counter(type(each).__name__ for each in store.batch([Call.get(key) for key in keys]))


def scenario(job):
    ranks = job.launch(
        8, wired=True, memory="1GiB", copies=3, each=lambda r: {"retry_for": 15} if r == 7 else {}
    )
    holders = job.holders(job.key_where("k", lambda holders: 7 not in holders))
    keys, n = [], 0
    while len(keys) < COUNT:
        n += 1
        if job.holders(f"k{n}") == holders:
            keys.append(f"k{n}")
    assert ranks[holders[0]](fill, keys) == {"ok"}
    job.shape(7, int(os.environ.get("MBIT", 200)))
    ip = f"10.9.0.{holders[0] + 1}"
    if not CONTROL:
        job.sh(
            7,
            "nft",
            "-f",
            "-",
            text=f"table ip f {{ chain i {{ type filter hook input priority 0; ip saddr {ip} drop; }}; chain o {{ type filter hook output priority 0; ip daddr {ip} drop; }}; }}\n",
        )
    time.sleep(1.5)
    before, most = [r.mib() for r in ranks], [0] * 7
    ranks[7].start(read, keys)
    while not ranks[7].done(0.2):
        most = [max(m, r.mib() - b) for m, r, b in zip(most, ranks, before)]
    say(ranks[7].answer(), "growth in MiB:", most)
    if max(most) > 250:
        return f"a rank that only passed answers on grew by {max(most)} MiB"


if __name__ == "__main__":
    run(scenario)
