"""A node that falls silent just after a short outage of the switch is noticed many seconds late.

Nine nodes of two ranks put small values. The switch passes nothing for 1.3 s. Half a second after it
works again, one node freezes. It is suspended after 4 to 10 s, and not after 0.3 to 0.6 s.
Promise: R3 (docs/recovery.md). Its caveat is for a node that "has just been slow", and gives no bound.
Cause (read): answers that waited for the outage to end count as round trips (Congestion::note), so
the slack rises to 2 s. Suspicions::judge keeps the highest slack that it has seen, though the network
is idle and prompt again, and waits 5 to 12 times that long.
The control leaves out the outage. Needs root, ip and nsenter.
"""

# Expected to fail in some runs: bug 5707.
# Needs: root.

import time

from job import CONTROL, opened, run
from network import Switch
from place import until

NODES = 9
LOAD = """
import threading, time
def load():
    for n in range(10**9):
        store.put_many((f"k{(7 * n + i) % 200}", b"v") for i in range(20))
        time.sleep(0.01)
for _ in range(2): threading.Thread(target=load, daemon=True).start()
"""


def scenario(job):
    switch = Switch("10.9.0.254/24")
    hosts = [switch.plug(f"p{n}") for n in range(NODES)]
    for n, host in enumerate(hosts):
        host.connect(f"10.9.0.{n + 1}/24")

    def spawn(rank, n):
        where = {"prefix": hosts[n].prefix, "address": f"10.9.0.{n + 1}", "domain": "abc"[n % 3]}
        return job.spawn(rank, 2 * NODES, node=f"n{n}", log="off", **where)

    ranks = opened([spawn(rank, rank // 2) for rank in range(2 * NODES)])
    job.until_safe(len(ranks))
    for rank in ranks:
        rank.must(LOAD)
    took = []
    for victim in (8, 7, 6):
        until(lambda: ranks[0]("store.down_ranks()") == [], "every rank", 90)
        time.sleep(3)
        if not CONTROL:
            switch.ip(*(f"link set p{n} nomaster" for n in range(NODES)))
            time.sleep(1.3)
            switch.ip(*(f"link set p{n} master hub" for n in range(NODES)))
        time.sleep(0.5)
        frozen = {2 * victim, 2 * victim + 1}
        for rank in frozen:
            ranks[rank].pause()
        began = time.monotonic()
        until(
            lambda frozen=frozen: frozen <= set(ranks[0]("store.down_ranks()")),
            "the suspension",
            60,
        )
        took.append(round(time.monotonic() - began, 1))
        for rank in frozen:
            ranks[rank].resume()
        if took[-1] > 5:
            return f"seconds until a frozen node was suspended: {took}"
    print("seconds:", took)


run(scenario)
