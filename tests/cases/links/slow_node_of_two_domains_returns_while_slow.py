"""With two domains, one node with a slow link returns from its suspension while it is still slow."""

# Needs: root.
# The rule: a node whose link is far slower than the others' is suspended "until it works".
# The uplinks get 200 Mbit/s and the node 10. In the control the uplinks keep their full speed.

import time

from lab import CONTROL, put, run, say

NODES, DOMAINS, VICTIM = 6, 2, 2
UPLINK, SLOW = 200, 10


def put_block(store):
    return put(store, f"block{time.monotonic_ns() % 23}", 4_000_000)[0]


def scenario(job):
    def puts_until(event, seconds):
        end, results = time.monotonic() + seconds, []
        while event not in job.events() and time.monotonic() < end:
            results.append(ranks[0](put_block))
            time.sleep(0.3)
        say(f"awaiting {event!r}, {results.count('ok')} of {len(results)} puts succeeded")
        return event in job.events()

    job.wire(NODES)
    for d in range(DOMAINS):
        job.switch.ip(
            f"link add chassis{d} type bridge",
            f"link set chassis{d} up",
            f"link add up{d} type veth peer name down{d}",
            f"link set up{d} master chassis{d} up",
            f"link set down{d} master hub up",
            *(f"link set port{n} master chassis{d}" for n in range(d, NODES, DOMAINS)),
        )
        for end in () if CONTROL else (f"up{d}", f"down{d}"):
            shape = f"tc qdisc add dev {end} root tbf rate {UPLINK}mbit burst 16000 limit 400000"
            job.sh(None, *shape.split())
    ranks = job.launch(NODES, domains=DOMAINS)
    assert [ranks[0](put_block) for _ in range(3)] == ["ok"] * 3
    job.shape(VICTIM, SLOW)
    assert puts_until("now suspended", 40)
    if puts_until(f"back up: node n{VICTIM} ", 15):
        return "the node returned while its link was still slow"
    return None


if __name__ == "__main__":
    run(scenario)
