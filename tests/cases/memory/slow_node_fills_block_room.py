"""The ranks of one slow node fill a range's room for blocks, and other puts fail."""

# Needs: root.

import os
import time

from lab import CONTROL, MiB, put, run, say, timed

SIZE = int(os.environ.get("SIZE", 8))
SLOW = int(os.environ.get("SLOW", 6))
OTHER = int(os.environ.get("OTHER", 8 * MiB))


def put_for(store, key, seconds):
    value, end, endings = os.urandom(SIZE * MiB), time.monotonic() + seconds, []
    while time.monotonic() < end:
        endings.append(timed(store.put, key, value))
    return endings


def scenario(job):
    job.wire(7)
    job.size, job.per_node, job.domains, job.settings = (
        6 + SLOW,
        1,
        4,
        {"memory": os.environ.get("MEM", "256MiB")},
    )
    ranks = [
        job.spawn(r, min(r, 6), **({"retry_for": 40} if r >= 6 else {})) for r in range(job.size)
    ]
    assert all(r.answer() == "open" for r in ranks)
    key = job.key_where("k", lambda holders: max(holders) < 6)
    holders = job.holders(key)
    healthy = ranks[next(r for r in range(6) if r not in holders)]
    job.shape(6, int(os.environ.get("MBIT", 50)))
    for r in ranks[6 : 7 if CONTROL else None]:
        r.start(put_for, key, 15)
    endings, end = [], time.monotonic() + 15
    while time.monotonic() < end:
        time.sleep(0.2)
        endings.append(healthy(put, key, OTHER))
    failed = [s for how, s in endings if how != "ok"]
    say(f"{len(failed)} of {len(endings)} puts failed", endings[:30])
    if len(failed) >= 3:
        return f"{len(failed)} of {len(endings)} puts between healthy, idle nodes ended in errors"


if __name__ == "__main__":
    run(scenario)
