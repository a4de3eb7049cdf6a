"""In a large job, a node that can neither take nor make new connections fails puts of its large values.

A firewall on one node drops new connections both ways, as a full table of connections does, and leaves open
ones alone. The node is not suspended, and `status` says SAFE.

Promise: docs/recovery.md (a bad link that holds up calls gets one end suspended, and others are routed around).
The control has no firewall.
"""

# Needs: root.

import time

from job import opened
from lab import CONTROL, get, put, run, say
from place import HOLDFAST

NODES, PER_NODE, WALLED, CALLERS, SIZE, SECONDS = 52, 4, 50, (0, 17, 89), 60_000, 30


def repeat(store, key, writes):
    end = time.monotonic() + SECONDS
    while True:
        got = (put(store, key, SIZE) if writes else get(store, key))[0]
        if got == "ok" or time.monotonic() > end:
            return got
        time.sleep(0.2)


def scenario(job):
    job.wire(NODES)
    job.size, job.per_node, job.domains = NODES * PER_NODE, PER_NODE, 13
    job.settings = {"memory": "64MiB"}
    ranks = [
        job.spawn(rank, program=None if rank in CALLERS else [HOLDFAST, "serve"])
        for rank in range(job.size)
    ]
    first, writer, reader = opened([ranks[rank] for rank in CALLERS])
    job.until_safe(job.size)
    key = job.key_where("key", lambda holders: holders[0] // PER_NODE == WALLED)
    assert first(repeat, key, True) == "ok"
    time.sleep(5)  # Ranks open their lasting links after the start.
    if not CONTROL:
        for hook, device in (("input", "iifname"), ("output", "oifname")):
            rule = f'{device} "eth0" tcp flags & (syn | ack) == syn drop'
            chain = f"chain c {{ type filter hook {hook} priority 0; {rule}; }};"
            job.hosts[WALLED].nft(f"table ip wall_{hook} {{ {chain} }}\n")
    began = time.monotonic()
    writer.start(repeat, key, True)
    reader.start(repeat, key, False)
    endings = [writer.answer(), reader.answer()]
    say(f"the calls took {time.monotonic() - began:.0f} s")
    assert set(endings) <= {"ok", "Unknown", "Unavailable"}, endings
    say(f"the job is {job.status()['verdict']}; the last put and get ended {endings}")
    if endings != ["ok", "ok"]:
        return f"after {SECONDS} s of repeats, a put and a get ended {endings}"


if __name__ == "__main__":
    run(scenario)
