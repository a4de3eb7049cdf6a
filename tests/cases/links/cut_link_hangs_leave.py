"""With one link cut between two nodes, which all others reach, `leave` on one of them never returns.

The leaver keeps fragments of a range whose primary is at the other end of the cut. They share no
range, so neither is suspended. No block needs the leaver. With --error it calls leave_after_error,
as an exit with an error does, and that does not go after its 5 s either.

Promise: holdfast.h (a leaver hands its copies over; an error exit goes after 5 s), docs/recovery.md
(other bad links are routed around).
--control cuts no link.
Needs root, ip, nft and nsenter.
"""

# Needs: root.

import sys
import time

from lab import CONTROL, run, say

KEYS = [f"b/{index}" for index in range(60)]
PATIENCE = 50


def stock(store):
    for key in KEYS:
        store.put(key, key.encode().ljust(300_000, b"."))


def strangers(job):
    """Two ranks that hold no range together."""
    lists = [set(job.holders(key)) for key in KEYS]
    pairs = ((one, other) for one in range(1, job.size) for other in range(1, one))
    return next(pair for pair in pairs if not any(set(pair) <= each for each in lists))


def cut(job, one, other):
    for here, there in ((one, other), (other, one)):
        rule = f"type filter hook input priority 0; ip saddr 10.9.0.{there + 1} drop;"
        job.sh(here, "nft", "-f", "-", text=f"table ip cut {{ chain input {{ {rule} }}; }}\n")


def scenario(job):
    ranks = job.launch(12, domains=4, wired=True)
    assert ranks[0](stock) is None
    job.until_safe(12)
    leaver, far = strangers(job)
    if not CONTROL:
        cut(job, leaver, far)
    time.sleep(3)
    call = "leave_after_error" if "--error" in sys.argv else "leave"
    ranks[leaver].start(f"store.{call}()")
    got = ranks[leaver].answer(PATIENCE)
    say(f"{call} on n{leaver}, with n{far} at the other end, gives {got};", job.tool("status"))
    assert got in (None, "no answer"), got
    return got and f"{call} had not returned after {PATIENCE} s, in a job that holds 18 MB"


if __name__ == "__main__":
    run(scenario)
