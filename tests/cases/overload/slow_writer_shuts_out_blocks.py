"""One writer on a slow link makes all other ranks' blocks to the same primary fail, for as long
as its put lasts.
"""

# Needs: root.

import os
import time

from lab import CONTROL, MiB, put, run, say, timed


def put_for(store, key, seconds):
    value, end, endings = bytes(64 * MiB), time.monotonic() + seconds, []
    while time.monotonic() < end:
        endings.append(timed(store.put, key, value))
    return endings


def scenario(job):
    ranks = job.launch(
        8, wired=True, each=lambda r: {"retry_for": 60} if r == 7 else {}, memory="2GiB"
    )
    large = job.key_where("large", lambda holders: 7 not in holders)
    holders = job.holders(large)
    other = job.key_where("other", lambda each: each == holders)
    healthy = ranks[next(r for r in range(7) if r not in holders)]
    job.shape(7, int(os.environ.get("MBIT", 50)))
    if not CONTROL:
        ranks[7].start(put_for, large, 20)
    endings, end = [], time.monotonic() + (5 if CONTROL else 22)
    while time.monotonic() < end:
        time.sleep(0.2)
        endings.append(healthy(put, other, 200_000))
    failed = [seconds for how, seconds in endings if how != "ok"]
    say(
        f"{len(failed)} of {len(endings)} puts of 200 KB failed, which took {sum(failed):.0f} s;",
        "the slow writer's:",
        None if CONTROL else ranks[7].answer(),
    )
    if len(failed) >= 3:
        return f"{len(failed)} puts of 200 KB between healthy, idle nodes ended in errors"


if __name__ == "__main__":
    run(scenario)
