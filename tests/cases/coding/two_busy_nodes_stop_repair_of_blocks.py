# Needs: root.
"""While two nodes keep putting blocks in a range, its other blocks are never repaired, and the next fault loses them.

A job has 200 nodes in five domains, and default settings. On each of two nodes, eight writers overwrite one key
with blocks of 1 MiB, as fast as the node's link of 200 Mbit/s allows. Other keys of that range hold blocks that were
acknowledged before. A domain dies. All else is repaired in seconds, but those blocks stay unsafe for as long as the
writers go on, in a job that is nearly idle and nearly empty. The script waits 45 s, and then kills a second
domain. The blocks are Lost. `status` does say DEGRADED throughout, so this loss is outside the letter of P1.

Breaks docs/guarantees.md (a job outlives a domain unaided: it never gets back to SAFE) and
docs/api.md (repair comes first).

With --control only one of the two writes. Needs root, ip, tc, nsenter and 4 GB.
"""

import functools
import os
import subprocess
import threading
import time

from job import Job, opened
from lab import confine, say, timed
from network import Switch
from place import CONTROL, HOLDFAST

NODES, DOMAIN, THREADS, BLOCKS, MiB = 200, 40, 8, 8, 1 << 20


def put(store, key):
    return timed(store.put, key, os.urandom(MiB))[0]


def get(store, key):
    return timed(store.get, key)[0]


def keep_putting(store, key):
    """Each thread stands for one of the node's ranks, and puts one block at a time."""

    def thread():
        while True:
            put(store, key)

    for _ in range(THREADS):
        threading.Thread(target=thread, daemon=True).start()


def scenario(job):
    switch = Switch("10.9.0.1/16")
    hosts = {rank: switch.plug(f"port{rank}") for rank in (NODES - 2, NODES - 1)}
    for rank, host in hosts.items():
        host.connect(f"10.9.0.{rank}/16")
        host.sh(
            *[
                "tc",
                "qdisc",
                "replace",
                "dev",
                "eth0",
                "root",
                "tbf",
                "rate",
                "200mbit",
                "burst",
                "80000",
                "latency",
                "20ms",
            ]
        )
    asked = [NODES - 3, *hosts]

    def start(rank):
        env = job.quiet_env(
            rank=rank,
            size=NODES,
            node=f"n{rank}",
            domain=f"d{rank // DOMAIN}",
            address=f"10.9.0.{rank if rank in hosts else 1}",
            memory="1GiB",
        )
        before = functools.partial(confine, hosts.get(rank), None, None)
        if rank in asked:
            return job.add(env, before=before, loads=os.path.abspath(__file__))
        job.all.append(subprocess.Popen([HOLDFAST, "serve"], env=env, preexec_fn=before))

    def kill(domain):
        for process in job.all[domain * DOMAIN : (domain + 1) * DOMAIN]:
            process.kill()

    third, *busy = opened([rank for rank in map(start, range(NODES)) if rank])
    job.until_safe(NODES)
    keys_of_range = {}
    for key in map("state/{}".format, range(9000)):
        holders = tuple(job.holders(key))
        keys = keys_of_range.setdefault(holders, [])
        keys.append(key)
        if len(keys) > BLOCKS and holders[0] >= 2 * DOMAIN and not set(holders) & set(asked):
            break
    hot, *cold = keys
    assert [third(put, key) for key in cold] == ["ok"] * BLOCKS

    for rank in busy[:1] if CONTROL else busy:
        assert rank(keep_putting, hot) is None
    time.sleep(2)
    job.until_safe(NODES)
    kill(0)
    began = time.monotonic()
    time.sleep(1)
    while (status := job.status())["verdict"] != "safe" and time.monotonic() < began + 45:
        time.sleep(1)
    say(
        f"{status['verdict']} after {time.monotonic() - began:.0f} s:",
        status["blocks"],
        status["ranges"],
    )
    kill(1)
    time.sleep(5)
    say("after a second domain:", got := [third(get, key) for key in cold])
    return status["verdict"] != "safe" and (
        f"{status['blocks']['unsafe']} blocks were still unsafe after 45 s, and {got.count('Lost')} were then lost"
    )


if __name__ == "__main__":
    Job.play(scenario)
