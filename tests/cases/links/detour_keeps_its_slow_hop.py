"""A detour keeps a hop whose path has slowed to 10 Mbit/s, and puts fail though other hops are fast.

The link between a writer and a primary is cut, and the puts go round it. Then the path between the
hop and one end slows down. Nobody is suspended, and `status` says SAFE.

Promise: docs/recovery.md (a bad link that holds up calls gets one end suspended, or is routed around).
--control slows the path to another rank than the hop.
Needs root, ip, tc, nft and nsenter.
"""

# Needs: root.
# Expected to fail in some runs: bug 2724.

import itertools
import time

from cuts import spoil
from lab import CONTROL, run, say
from place import until

NODES = 12
PATIENCE = 31


def stock(store, keys):
    for key in keys:
        store.put(key, bytes(120_000))


def failed_puts(store, keys):
    return sum(
        isinstance(each, Exception)
        for each in store.put_many([(key, bytes(120_000)) for key in keys])
    )


def received(job):
    return [int(host.sh("cat", "/proc/net/dev").split("eth0:")[1].split()[0]) for host in job.hosts]


def slow_down(job, one, other):
    for here, there in ((one, other), (other, one)):
        rules = f"""qdisc add dev eth0 root handle 1: htb
class add dev eth0 parent 1: classid 1:1 htb rate 10mbit quantum 1514
filter add dev eth0 parent 1: protocol ip u32 match ip dst 10.9.0.{there + 1} flowid 1:1
"""
        job.sh(here, "tc", "-batch", "-", text=rules)


def scenario(job):
    ranks = job.launch(NODES, wired=True)
    lists = {f"k{number}": job.holders(f"k{number}") for number in range(500)}

    def are_strangers(*pair):
        return not any(set(pair) <= set(each) for each in lists.values())

    ends = next(pair for pair in itertools.combinations(range(NODES), 2) if are_strangers(*pair))
    writer, primary = (ranks[end] for end in ends)
    keys = [key for key, holders in lists.items() if holders[0] == ends[1]]
    assert len(keys) > 25 and primary(stock, keys) is None
    spoil(job, *ends)
    for _ in range(6):
        until(lambda: writer(failed_puts, keys) == 0, "a detour")
        time.sleep(0.5)

    before = received(job)
    assert writer(failed_puts, keys) == 0
    after = received(job)
    others = [node for node in range(NODES) if node not in ends]
    slowed = (min if CONTROL else max)(others, key=lambda node: after[node] - before[node])
    slow_down(job, slowed, next(end for end in ends if are_strangers(end, slowed)))

    end, failed = time.monotonic() + PATIENCE, []
    while failed[-3:] != [0] * 3 and time.monotonic() < end:
        failed.append(writer(failed_puts, keys))
    say(f"of each {len(keys)} puts, these failed: {failed};", job.status()["verdict"])
    return any(failed[-3:]) and f"puts still failed {PATIENCE} s after the hop's path slowed"


if __name__ == "__main__":
    run(scenario)
