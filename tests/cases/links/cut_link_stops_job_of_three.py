"""In a job of three nodes, one cut link makes most keys unavailable to every rank, while `status` says SAFE.

Neither end can be suspended, and rounds took no detour, though the third node reaches both. Gets fail too.
With --five, the job has five nodes, of which two crashed earlier.

Promise: docs/recovery.md (a bad link gets one end suspended, and all else is routed around it).
--control cuts no link.
Needs root, ip, nft and nsenter.
"""

# Needs: root.

import sys
import time

from cuts import spoil
from lab import CONTROL, run, say
from place import until

KEYS = [f"k{number}" for number in range(60)]
NODES = 5 if "--five" in sys.argv else 3
TIME_TO_LEARN = 31


def stock(store):
    for key in KEYS:
        store.put(key, b"v")


def failures(store):
    gets = store.get_many(KEYS)
    puts = store.put_many([(key, b"w") for key in KEYS])
    return [sum(isinstance(each, Exception) for each in results) for results in (gets, puts)]


def scenario(job):
    ranks = job.launch(NODES, domains=3, wired=True)
    assert ranks[2](stock) is None
    for rank in ranks[3:]:
        rank.kill()
    until(lambda: not any(ranks[2](failures)), "calls that work")
    if not CONTROL:
        spoil(job, 0, 1)
    end = time.monotonic() + TIME_TO_LEARN
    while any(failed := ranks[2](failures)) and time.monotonic() < end:
        time.sleep(0.2)
    verdict = job.status()["verdict"]
    say(f"failed gets and puts: {failed} of {len(KEYS)} each; status says {verdict}")
    return any(failed) and f"calls of the rank that reaches all still fail after {TIME_TO_LEARN} s"


if __name__ == "__main__":
    run(scenario)
