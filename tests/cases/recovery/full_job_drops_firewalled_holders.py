"""One crash loses an acknowledged put, if its other two holders were behind a firewall at the time.

The job's other nodes have no room for the range, as their programs have taken their memory. A firewall
refuses connections to two of its three holders. The third goes on alone, and then dies. When the
firewall is lifted the two are back with the value, which nobody has written or erased, but it is lost.

Promise: docs/guarantees.md (any two crashes), docs/guarantees.md (all returns if ranks were only
cut off), the manual (no refused connection makes a rank give up its copies).
--control leaves the other nodes their memory.
Needs root, ip, nft and nsenter.
"""

# Needs: root.

import time

from lab import CONTROL, put_surely, run, say
from place import until
from thin import CROWD

KEY = "state"
SIZE = 32_000_000
NODES = 7
PATIENCE = 30
REFUSE = """table ip wall { chain input { type filter hook input priority 0;
    ip saddr 10.9.0.0/24 tcp flags & rst == 0 reject with tcp reset; }; }
"""


def write(store):
    put_surely(store, KEY, b"v" * SIZE)


def read(store):
    import holdfast

    try:
        item = store.get(KEY)
    except holdfast.Error as error:
        return type(error).__name__
    return "the value" if item and item.value == b"v" * SIZE else "absent or wrong"


def scenario(job):
    ranks = job.launch(NODES, domains=NODES, wired=True, copies=3)
    doomed, *walled = holders = job.holders(KEY)
    assert ranks[doomed](write) is None
    job.until_safe(NODES)
    others = [node for node in range(NODES) if node not in holders]
    for node in [] if CONTROL else others:
        ranks[node].must(CROWD)
    time.sleep(2)

    def down():
        return set(ranks[others[0]]("store.down_ranks()"))

    for node in walled:
        job.sh(node, "nft", "-f", "-", text=REFUSE)
    until(lambda: down() == set(walled), "their suspension")
    time.sleep(5)
    say(f"the holders were {holders}; the list is now {job.holders(KEY)}")
    ranks[doomed].kill()
    until(lambda: doomed in down(), "the death")
    for node in walled:
        job.sh(node, "nft", "flush", "ruleset")
    until(lambda: down() == {doomed}, "their return")

    reader, end = ranks[walled[0]], time.monotonic() + PATIENCE
    while (got := reader(read)) != "the value" and time.monotonic() < end:
        time.sleep(0.5)
    if got == "the value":
        return None
    say(job.tool("recover", "--dead", f"n{doomed}", "--timeout", "5"))
    got = reader(read)
    return got != "the value" and f"only n{doomed} has died, and a get ends {got}"


if __name__ == "__main__":
    run(scenario)
