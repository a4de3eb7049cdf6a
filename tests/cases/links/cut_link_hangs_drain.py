"""With one link cut between two nodes, which all others reach, `holdfast drain` of one never ends.

The drained node keeps fragments of a range whose primary is at the other end of the cut. They share
no range, so neither is suspended. No block needs the node, and `status` says SAFE, yet it never goes.

Promise: docs/command.md (a drain moves every copy off, and returns), docs/recovery.md (other bad
links are routed around).
--control cuts no link.
Needs root, ip, nft and nsenter.
"""

# Needs: root.

import time

from lab import CONTROL, run, say
from place import Place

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
    drained, far = strangers(job)
    if not CONTROL:
        cut(job, drained, far)
    time.sleep(3)
    say(f"n{drained} is to go; n{far} is at the other end;", job.status()["ranks"])
    code, text = Place.tool(job, "drain", f"n{drained}", "--timeout", str(PATIENCE))
    say(code, text)
    print(job.tool("status"))
    return code != 0 and f"the drain of 18 MB had not ended after {PATIENCE} s: {text}"


if __name__ == "__main__":
    run(scenario)
