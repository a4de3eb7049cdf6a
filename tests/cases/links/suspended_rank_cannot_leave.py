"""A rank that is suspended for one cut link never returns from `leave`, with nothing to hand over.

All other nodes reach both ends. The job is SAFE without the rank, which has no copy, fragment or seat
left. Its process cannot end until the link is mended, or the whole job closes.

Promise: holdfast.h (a leaver hands its copies over and stops), docs/recovery.md (a suspended rank's
own calls work).
--control cuts no link.
Needs root, ip, nft and nsenter.
"""

# Needs: root.

import time

from lab import CONTROL, run, say
from place import until

KEYS = [f"k{number}" for number in range(60)]
PATIENCE = 45


def write(store):
    store.put_many([(key, b"1") for key in KEYS])
    return store.down_ranks()


def scenario(job):
    ranks = job.launch(6, domains=3, wired=True)
    leaver, other, third, *_ = job.holders(KEYS[0])
    assert ranks[third](write) == []
    if not CONTROL:
        for here, there in ((leaver, other), (other, leaver)):
            rule = f"type filter hook input priority 0; ip saddr 10.9.0.{there + 1} drop;"
            job.sh(here, "nft", "-f", "-", text=f"table ip cut {{ chain input {{ {rule} }}; }}\n")
        (leaver,) = until(lambda: ranks[third](write), "a suspension")
    time.sleep(3)
    ranks[leaver].start("store.leave()")
    got = ranks[leaver].answer(PATIENCE)
    say(f"leave on n{leaver} gives {got};", job.tool("status"))
    assert got in (None, "no answer"), got
    return got and f"leave had not returned after {PATIENCE} s, in a job of 60 small keys"


if __name__ == "__main__":
    run(scenario)
