# Needs: root.
"""With no fault, two nodes that keep putting blocks in one range shut all other writers out of it for good.

A job has 200 nodes and default settings. On each of two nodes, eight writers overwrite one key with blocks of
1 MiB, one at a time, as fast as the node's link of 200 Mbit/s allows. All of those puts succeed. A third rank, with
an idle link, puts 256 KiB on another key of that range. Its puts end Unavailable for as long as the
two go on, although the range's holders and keepers are nearly idle.

Breaks docs/api.md (the oldest calls go first) and docs/guarantees.md (every key is writable within
30 s, here with no node dead).

With --control only one of the two writes. Needs root, ip, tc, nsenter and 4 GB.
"""

import functools
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from job import Job, opened
from lab import confine, say, timed
from network import Switch
from place import CONTROL, HOLDFAST

NODES, CHASSIS, THREADS, SECONDS, MiB = 200, 10, 8, 40, 1 << 20


def put(store, key, size):
    return timed(store.put, key, os.urandom(size))[0]


def keep_putting(store, key):
    """Each thread stands for one of the node's ranks, and puts one block at a time."""

    def thread(_):
        end, results = time.monotonic() + SECONDS, []
        while time.monotonic() < end:
            results.append(put(store, key, MiB))
        return results

    with ThreadPoolExecutor(THREADS) as pool:
        results = sum(pool.map(thread, range(THREADS)), [])
    return f"{results.count('ok')} of {len(results)}"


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

    def start(rank):
        env = job.env(
            rank=rank,
            size=NODES,
            node=f"n{rank}",
            domain=f"d{rank // CHASSIS}",
            address=f"10.9.0.{rank if rank in hosts else 1}",
            memory="1GiB",
        )
        before = functools.partial(confine, hosts.get(rank), None, None)
        if rank in hosts or rank == 1:
            return job.add(env, before=before, loads=os.path.abspath(__file__))
        job.all.append(subprocess.Popen([HOLDFAST, "serve"], env=env, preexec_fn=before))

    third, *busy = opened([rank for rank in map(start, range(NODES)) if rank])
    job.until_safe(NODES)
    key_of_range = {}
    for other in map("state/{}".format, range(2000)):
        holders = tuple(job.holders(other))
        if (key := key_of_range.setdefault(holders, other)) != other and max(
            holders
        ) < NODES - CHASSIS:
            break
    assert third(put, other, MiB // 4) == "ok"

    writers = busy[:1] if CONTROL else busy
    for rank in writers:
        rank.start(keep_putting, key)
    last_ok, longest, results = time.monotonic(), 0, []
    while not any(rank.done() for rank in writers):
        time.sleep(0.1)
        results.append(third(put, other, MiB // 4))
        longest = max(longest, time.monotonic() - last_ok)
        if results[-1] == "ok":
            last_ok = time.monotonic()
    say("the busy nodes stored", [rank.answer() for rank in writers])
    say(f"the third stored {results.count('ok')} of {len(results)}, and none for {longest:.1f} s")
    return (
        longest > 10
        and f"a rank could put no block for {longest:.0f} s, while younger puts went on"
    )


if __name__ == "__main__":
    Job.play(scenario)
