# Needs: root.
"""Two writers on slow links keep all other blocks out of a range for as long as their own take: 20 s here.

A job has 200 nodes and default settings. Two nodes can send only 4 Mbit/s, and each puts one block of 8 MiB on
one key, with retry_for. Neither holds that key's range. Until they are done, every put of a block by a healthy
rank, on another key of that range, ends Unavailable. Neither slow node is suspended, and `status` says SAFE.
The outage grows with the block and the slowness, up to retry_for.

Breaks the manual (a slow link delays only its own calls) and docs/recovery.md (a slow node that
holds up calls is suspended in about 5 s). It is the remainder of bug 1857, for which the known
issues admit 2 s: that is true only without retry_for.

With --control only one of the two writes. Needs root, ip, tc, nsenter and 4 GB.
"""

import functools
import os
import subprocess
import time

from job import Job, opened
from lab import confine, say, timed
from network import Switch
from place import CONTROL, HOLDFAST

NODES, CHASSIS, MiB = 200, 10, 1 << 20


def put(store, key, size):
    return timed(store.put, key, os.urandom(size))[0]


def scenario(job):
    switch = Switch("10.9.0.1/16")
    hosts = {rank: switch.plug(f"port{rank}") for rank in (NODES - 2, NODES - 1)}
    for rank, host in hosts.items():
        host.connect(f"10.9.0.{rank}/16")

    def start(rank):
        env = job.env(
            rank=rank,
            size=NODES,
            node=f"n{rank}",
            domain=f"d{rank // CHASSIS}",
            address=f"10.9.0.{rank if rank in hosts else 1}",
            memory="1GiB",
            retry_for=60 if rank in hosts else 0,
        )
        before = functools.partial(confine, hosts.get(rank), None, None)
        if rank in hosts or rank == 1:
            return job.add(env, before=before, loads=os.path.abspath(__file__))
        job.all.append(subprocess.Popen([HOLDFAST, "serve"], env=env, preexec_fn=before))

    healthy, *slow = opened([rank for rank in map(start, range(NODES)) if rank])
    job.until_safe(NODES)
    key_of_range = {}
    for other in map("state/{}".format, range(2000)):
        holders = tuple(job.holders(other))
        if (key := key_of_range.setdefault(holders, other)) != other and max(
            holders
        ) < NODES - CHASSIS:
            break
    assert healthy(put, other, MiB // 4) == "ok"

    for host in hosts.values():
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
                "4mbit",
                "burst",
                "32000",
                "latency",
                "20ms",
            ]
        )
    writers = slow[:1] if CONTROL else slow
    for rank in writers:
        rank.start(put, key, 8 * MiB)
    last_ok, longest = time.monotonic(), 0
    while not all(rank.done() for rank in writers):
        time.sleep(0.3)
        got = healthy(put, other, MiB // 4)
        longest = max(longest, time.monotonic() - last_ok)
        if got == "ok":
            last_ok = time.monotonic()
        else:
            say(got, "while the job is", job.status()["verdict"])
    say("the slow puts ended", [rank.answer() for rank in writers])
    return (
        longest > 10 and f"a healthy rank could put no block on a healthy range for {longest:.0f} s"
    )


if __name__ == "__main__":
    Job.play(scenario)
