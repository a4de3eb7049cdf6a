"""When a chassis returns after a cut, the other chassis lose nearly all of their calls for 15 s.

160 ranks run on 32 nodes in four chassis. Each chassis has the same uplink, of 6,000 packets a second
with a queue of 0.3 s, which the load keeps 60 to 75% full. One uplink is cut for 34 s, which the
others ride out. From its return on, every node and link is healthy. In some runs nodes of the other
chassis are then suspended for silence, and ranges become unavailable.

Breaks docs/guarantees.md (no storm takes down survivors), docs/api.md (calls keep a third of a
link), and at times docs/recovery.md.
--control cuts nothing. --cut=SECONDS, --packets=N and --queue=MS change the figures above.
Needs root, g++ and NumPy.
"""

# Needs: root.
# Needs: quiet cores.

import time

import numpy

from stressed import CONTROL, Keys, MiB, option, run, say
from uplinks import give_uplinks, limit_uplinks

SMALL, PROBES, BLOCKS, OWN = 1, 2, 3, 3
NODES, PER_NODE, DOMAINS = option("nodes", 32), option("ranks", 5), option("domains", 4)
PACKETS, CUT = option("packets", 6000), option("cut", 34)


def packets_into_chassis():
    with open("/proc/thread-self/net/dev") as lines:
        return next(int(line.split()[10]) for line in lines if "down1:" in line)


def tcp_counts(job):
    """Dials, segments sent and segments sent again, on all nodes."""
    total = numpy.zeros(3, int)
    for rank in job.procs[::PER_NODE]:
        with open(f"/proc/{rank.process.pid}/net/snmp") as lines:
            counts = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:"))))
        total += [int(counts[name]) for name in ("ActiveOpens", "OutSegs", "RetransSegs")]
    return total


def scenario(job):
    job.begin(NODES, PER_NODE, DOMAINS, links=option("links", 384))
    give_uplinks(job)
    small, blocks = (
        Keys(0, 100 * job.size, 64, 64),
        Keys(700000, option("each", 6) * job.size, MiB // 16, MiB),
    )
    job.fill(small)
    job.fill(blocks, at_once=24)
    limit_uplinks(job, PACKETS, option("queue", 300))
    inside = job.ranks_of(range(1, NODES, DOMAINS))
    outside = job.living(inside)
    for ranks, shift in ((outside, 0), (inside, OWN)):
        job.stream("offer", SMALL + shift, ranks, small, puts=0.2, rate=option("rate", 6.0))
        job.stream("ask", PROBES + shift, ranks, small, puts=0.5, rate=0.5)
        job.stream("ask", BLOCKS + shift, ranks, blocks, puts=0.5, rate=option("blockrate", 0.01))
    time.sleep(3)
    job.watch(outside[:1])
    began, before = job.now(), packets_into_chassis()
    busy = job.busy(4)
    say(
        f"the cores are {busy:.0%} busy; the uplink carries {(packets_into_chassis() - before) // 4} of {PACKETS} packets a second"
    )

    if not CONTROL:
        job.switch.ip("link set down1 nomaster")
    time.sleep(CUT)
    back = job.now()
    job.switch.ip("link set down1 master hub")
    steps = []
    for _ in range(option("after", 5)):
        before = tcp_counts(job)
        steps.append((job.now(), job.busy(5), (tcp_counts(job) - before).tolist()))
    time.sleep(2)
    for at, busy, counts in steps:
        got = job.figures(SMALL, at, at + 5)
        say(
            f"{at - back:2.0f} s after: {got['ok']} served, {got['errors']} failed; {busy:.0%} busy; dials, segments, resent: {counts}"
        )
    job.check_answers()

    others = job.figures([SMALL, PROBES, BLOCKS], began)
    own = job.figures([SMALL + OWN, PROBES + OWN, BLOCKS + OWN], back)
    say("the others' calls:", others, "of them small:", job.figures([SMALL, PROBES], began))
    say(
        "the chassis's calls since:",
        own,
        "of them small:",
        job.figures([SMALL + OWN, PROBES + OWN], back),
    )
    print(*job.logged("suspended"), *job.logged("back up")[-1:], sep="\n")
    down = sorted({*job.seen_down(but=inside), *job.seen_down(since=0 if CONTROL else back)})
    slowest = job.figures(list(range(1, 7)), began)["slowest"]
    fives = (job.figures(SMALL, back + second, back + second + 5) for second in range(20))
    served = min(got["ok"] / max(got["ok"] + got["errors"], 1) for got in fives)
    say(f"in the worst 5 s, {served:.0%} of the others' small calls were served")
    if down:
        return f"{len(down)} healthy ranks were suspended: {down}"
    if served < 1 / 3:
        return f"for 5 s, the chassis's return left the others {served:.0%} of their small calls"
    if slowest > 2:
        return f"a call took {slowest} s"
    if max(others["stall"], own["stall"]) > 30:
        return "a repeated call had no success for over 30 s"


if __name__ == "__main__":
    run(scenario)
