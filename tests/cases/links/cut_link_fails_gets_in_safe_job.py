"""With one link cut between two nodes of a large job, gets of 60 KB fail for many seconds on end.

All other nodes reach both ends. The two share no range, so neither is suspended, and `status` says SAFE. Each
rank of one end has a thread for each primary on the other, which gets one key five times a second.

Promise: docs/recovery.md (other bad links are routed around).
The control cuts no link.
"""

# Needs: root.

import time
from concurrent.futures import ThreadPoolExecutor

from job import opened
from lab import CONTROL, get, put, run, say
from place import HOLDFAST

NODES, PER_NODE, DOMAINS, SECONDS, SIZE = 26, 8, 13, 20, 60_000
NEAR, FAR = 2, NODES - 2


def longest_outages(store, keys):
    end = time.monotonic() + SECONDS

    def longest_outage(key):
        longest, last_ok = 0, time.monotonic()
        while time.monotonic() < end:
            if get(store, key)[0] == "ok":
                last_ok = time.monotonic()
            longest = max(longest, time.monotonic() - last_ok)
            time.sleep(0.2)
        return round(longest)

    with ThreadPoolExecutor(len(keys)) as pool:
        return list(pool.map(longest_outage, keys))


def scenario(job):
    job.wire(NODES)
    job.size, job.per_node, job.domains = NODES * PER_NODE, PER_NODE, DOMAINS
    job.settings = {"memory": "64MiB"}
    ranks = [
        job.spawn(rank, program=None if rank // PER_NODE == NEAR else [HOLDFAST, "serve"])
        for rank in range(job.size)
    ]
    readers = opened(ranks[NEAR * PER_NODE :][:PER_NODE])
    job.until_safe(job.size)
    key_of = {}
    for key in map("key{}".format, range(5000)):
        if (primary := job.holders(key)[0]) // PER_NODE == FAR:
            key_of[primary] = key
            assert readers[0](put, key, SIZE)[0] == "ok"
        if len(key_of) == PER_NODE:
            break
    time.sleep(3)
    for node, other in () if CONTROL else ((NEAR, FAR), (FAR, NEAR)):
        rule = f"type filter hook input priority 0; ip saddr 10.9.0.{other + 1} drop;"
        job.hosts[node].nft(f"table ip cut {{ chain c {{ {rule} }}; }}\n")
    for reader in readers:
        reader.start(longest_outages, list(key_of.values()))
    outages = [reader.answer() for reader in readers]
    verdict = job.status()["verdict"]
    say(f"the job is {verdict}; longest outages by reader and key: {outages}")
    if (longest := max(map(max, outages))) > 5:
        return f"every get of one key failed for {longest} s, in a job that is {verdict}"


if __name__ == "__main__":
    run(scenario)
