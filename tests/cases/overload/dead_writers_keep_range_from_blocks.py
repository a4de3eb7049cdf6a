# Needs: root.
"""After 5% of the nodes lose power, a range that lost no holder takes no block for about 50 s.

A job has 200 nodes in chassis of ten, and default settings. The ranks of one chassis keep putting blocks of
4 MiB on one key, with retry_for=60 as the manual advises. That chassis loses power, and is suspended at once.
Every put of a block by a healthy rank, on another key of that range, then ends Unavailable, also after `status`
has gone back to SAFE. Each pair of dead writers costs 9.6 s.

Breaks docs/guarantees.md (every key is writable within 30 s) and CHANGELOG.md. The known issue 1857
admits 2 s, for two nodes.

With --control the chassis has finished its puts when it loses power. Needs root, ip, nsenter and 4 GB.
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


def keep_putting(store, key, seconds):
    value, end = bytearray(os.urandom(4 * MiB)), time.monotonic() + seconds
    while time.monotonic() < end:
        value[:8] = os.urandom(8)
        store.put(key, value)


def put(store, key):
    return timed(store.put, key, os.urandom(MiB // 4))[0]


def scenario(job):
    switch = Switch("10.9.0.1/16")
    chassis = switch.plug("port")
    chassis.connect("10.9.0.2/16")

    def start(rank):
        is_doomed = rank >= NODES - CHASSIS
        env = job.env(
            rank=rank,
            size=NODES,
            node=f"n{rank}",
            domain=f"d{rank // CHASSIS}",
            address=f"10.9.0.{1 + is_doomed}",
            memory="1GiB",
            retry_for=60 if is_doomed else 0,
        )
        before = functools.partial(confine, chassis if is_doomed else None, None, None)
        if is_doomed or rank == 1:
            return job.add(env, before=before, loads=os.path.abspath(__file__))
        job.all.append(subprocess.Popen([HOLDFAST, "serve"], env=env, preexec_fn=before))

    healthy, *doomed = opened([rank for rank in map(start, range(NODES)) if rank])
    job.until_safe(NODES)
    key_of_range = {}
    for other in map("state/{}".format, range(2000)):
        holders = tuple(job.holders(other))
        if (key := key_of_range.setdefault(holders, other)) != other and max(
            holders
        ) < NODES - CHASSIS:
            break
    assert healthy(put, other) == "ok"

    for rank in doomed:
        rank.start(keep_putting, key, 2 if CONTROL else 1000)
    time.sleep(3)
    if CONTROL:
        assert [rank.answer() for rank in doomed] == [None] * CHASSIS
    switch.ip("link set port down")
    began = time.monotonic()
    for rank in doomed:
        rank.kill()
    while (got := healthy(put, other)) != "ok" and time.monotonic() < began + 100:
        say(got, "while the job is", job.status()["verdict"])
    took = time.monotonic() - began
    say(f"{got} after {took:.1f} s")
    return took > 30 and f"a key whose holders were all up took no block for {took:.0f} s"


if __name__ == "__main__":
    Job.play(scenario)
