"""In a large job, some values of a node that can neither take nor make connections stay unreadable.

It is the fault of node_without_dials_either_way_fails_puts.py, with a value for each rank of that node.

Promise: docs/recovery.md (a bad link that holds up calls gets one end suspended, and others are routed around).
The control has no firewall.
"""

# Expected to fail in some runs: bug 3520.
# Needs: root.

import time
from concurrent.futures import ThreadPoolExecutor

from job import opened
from lab import CONTROL, get, put_surely, run, say
from place import HOLDFAST

NODES, PER_NODE, WALLED, CALLERS, SIZE, SECONDS = 26, 8, 24, (16, 17), 60_000, 35


def fill(store, keys):
    for key in keys:
        put_surely(store, key, bytes(SIZE))


def unreadable(store, keys):
    end = time.monotonic() + SECONDS

    def stays_unreadable(key):
        while get(store, key)[0] != "ok":
            if time.monotonic() > end:
                return True
            time.sleep(0.4)
        return False

    with ThreadPoolExecutor(len(keys)) as pool:
        return [key for key, stays in zip(keys, pool.map(stays_unreadable, keys)) if stays]


def scenario(job):
    job.wire(NODES)
    job.size, job.per_node, job.domains = NODES * PER_NODE, PER_NODE, 13
    job.settings = {"memory": "64MiB"}
    ranks = [
        job.spawn(rank, program=None if rank in CALLERS else [HOLDFAST, "serve"])
        for rank in range(job.size)
    ]
    writer, reader = opened([ranks[rank] for rank in CALLERS])
    job.until_safe(job.size)
    key_of = {}
    for key in map("key{}".format, range(5000)):
        if (primary := job.holders(key)[0]) // PER_NODE == WALLED:
            key_of[primary] = key
        if len(key_of) == PER_NODE:
            break
    writer(fill, list(key_of.values()))
    time.sleep(5)  # Ranks open their lasting links after the start.
    if not CONTROL:
        for hook, device in (("input", "iifname"), ("output", "oifname")):
            rule = f'{device} "eth0" tcp flags & (syn | ack) == syn drop'
            chain = f"chain c {{ type filter hook {hook} priority 0; {rule}; }};"
            job.hosts[WALLED].nft(f"table ip wall_{hook} {{ {chain} }}\n")
    failed = reader(unreadable, list(key_of.values()))
    verdict = job.status()["verdict"]
    say(f"the job is {verdict}; unreadable: {failed} of {key_of}")
    if failed:
        return f"every get of {len(failed)} of {len(key_of)} keys failed for {SECONDS} s, in a job that is {verdict}"


if __name__ == "__main__":
    run(scenario)
