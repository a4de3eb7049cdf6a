"""With two domains and a slow link between them, a node whose fault is mended never returns from suspension."""

# Needs: root.
# The rule: a node that drops large packets is suspended "until it works". Each of 2 chassis has a
# switch of its own, and all uplinks get 20 Mbit/s. In the control they keep their full speed.

import re
import time

from lab import CONTROL, put, run, say

NODES, DOMAINS, MBIT, WAIT = 6, 2, 20, 30
VICTIM = 2


def put_block(store):
    return put(store, f"block{time.monotonic_ns() % 23}", 64_000)[0]


def holds_within(seconds, condition):
    end = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return found


def scenario(job):
    def uplinks(mbit):
        for d in range(DOMAINS):
            for end in (f"up{d}", f"down{d}"):
                job.sh(
                    None,
                    *f"tc qdisc replace dev {end} root tbf rate {mbit}mbit burst 16000 limit 400000".split(),
                )

    def suspension_after_a_put():
        ranks[0](put_block)
        return re.search(rf"now suspended.*: node n{VICTIM} ", job.events())

    def has_returned():
        return f"back up: node n{VICTIM} " in job.events()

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
    if not CONTROL:
        uplinks(MBIT)
    ranks = job.launch(NODES, domains=DOMAINS)
    for _ in range(20):
        assert ranks[0](put_block) == "ok"
    rule = 'chain i { type filter hook input priority 0; iifname "eth0" meta length > 1200 drop; };'
    job.hosts[VICTIM].nft(f"table ip mtu {{ {rule} }}\n")
    say(holds_within(60, suspension_after_a_put)[0])
    job.sh(VICTIM, "nft", "flush", "ruleset")
    say("mended")
    if holds_within(WAIT, has_returned):
        return say("returned")
    say(job.tool("status"))
    for d in range(DOMAINS * (not CONTROL)):
        for end in (f"up{d}", f"down{d}"):
            job.sh(None, "tc", "qdisc", "del", "dev", end, "root")
    say("with fast uplinks it returns:", holds_within(15, has_returned))
    return f"the node was still suspended {WAIT:.0f} s after it was mended"


if __name__ == "__main__":
    run(scenario)
