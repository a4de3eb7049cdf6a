"""If the link between a caller and a primary loses 12% of its packets, the caller's gets keep failing.

The link often passes its check, which is one probe of 12 KiB, so it stays in use or is soon used again.
The two share no range. Nobody is suspended, and `status` says SAFE.

Promise: docs/recovery.md (a bad link that holds up calls gets one end suspended, or is routed around).
--control loses all packets of the same link; the gets then go round it.
Needs root, ip, nft and nsenter.
"""

# Needs: root.
# Expected to fail in some runs: bug 2721.

import itertools
import time

from cuts import DROP, spoil
from lab import CONTROL, run, say

SECONDS = 45
TIME_TO_LEARN = 15


def stock(store, keys):
    for key in keys:
        store.put(key, bytes(120_000))


def read_on(store, keys):
    """Returns when gets failed once there had been time to learn, and how many were made."""
    began, failed, made = time.monotonic(), [], 0
    while (age := time.monotonic() - began) < SECONDS:
        results = store.get_many(keys)
        if age > TIME_TO_LEARN:
            failed += [int(age) for each in results if isinstance(each, Exception)]
            made += len(results)
        time.sleep(0.5)
    return failed, made


def scenario(job):
    ranks = job.launch(12, domains=4, wired=True)
    lists = {f"k{number}": job.holders(f"k{number}") for number in range(120)}
    reader, primary = next(
        pair
        for pair in itertools.combinations(range(12), 2)
        if not any(set(pair) <= set(each) for each in lists.values())
    )
    for node in reader, primary:
        job.hosts[node].ip("link set eth0 gso_max_segs 1")  # So that packets are lost one by one.
    keys = [key for key, holders in lists.items() if holders[0] == primary][:3]
    assert len(keys) == 3 and ranks[primary](stock, keys) is None
    spoil(job, reader, primary, DROP if CONTROL else "numgen random mod 100 < 12 drop")
    failed, made = ranks[reader](read_on, keys)
    say(f"{len(failed)} of {made} gets failed, at {failed} s; {job.status()['verdict']}")
    return len(set(failed)) > 2 and f"{len(failed)} of {made} gets failed after {TIME_TO_LEARN} s"


if __name__ == "__main__":
    run(scenario)
