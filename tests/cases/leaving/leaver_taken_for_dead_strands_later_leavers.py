"""A rank that left while it was taken for dead can still count as staying, so a later `leave` never returns."""

# Needs: root.

import subprocess
import time

from job import run
from network import LIBC, NEWNET, check
from place import CONTROL, until

NODES, STAYING = 18, (1, 4)
CUT_OFF = list(range(0, NODES, 3))
OTHERS = [rank for rank in range(NODES) if rank not in CUT_OFF]


def address(rank):
    return f"127.77.0.{rank + 1}"


def reject(senders, receivers):
    sources, targets = (", ".join(map(address, ranks)) for ranks in (senders, receivers))
    return f"ip saddr {{ {sources} }} ip daddr {{ {targets} }} tcp flags & rst == 0 reject with tcp reset;"


def attempt(job):
    ranks = job.launch(
        NODES, lambda r: {"domain": f"d{r % 3}", "address": address(r), "log": "off"}
    )
    rules = reject(CUT_OFF, OTHERS) + reject(OTHERS, CUT_OFF)
    table = f"table ip cut {{ chain arriving {{ type filter hook input priority 0; {rules} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    until(lambda: ranks[1]("down_ranks") == CUT_OFF, "the suspension")
    for rank in [] if CONTROL else CUT_OFF:
        ranks[rank].start("leave")
    time.sleep(1)
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    if CONTROL:  # They leave only once they are back.
        job.until_safe(NODES)
        for rank in CUT_OFF:
            ranks[rank].start("leave")
    assert all(ranks[rank].answer() is None for rank in CUT_OFF)
    assert ranks[1]("put", "key", b"value") > 0
    going = [rank for rank in OTHERS if rank not in STAYING]
    for rank in going:
        # A write needs the last one, so that goes only if it has to.
        ranks[rank].start("leave_after_error" if rank == going[-1] else "leave")
        if ranks[rank].answer(10) is not None:
            print(job.tool("status")[1])
            return f"no rank crashed and the network is whole, but rank {rank}'s leave hangs"
    if job.status()["ranges"]["unavailable"] != 0 or ranks[1]("get", "key")[0] != b"value":
        return "the two ranks that stay serve no reads"
    return None


def scenario(job):
    check(LIBC.unshare(NEWNET))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for number in range(4):
        job.dir = f"{job.root}/job{number}"
        if fault := attempt(job):
            return fault
        job.kill_all()
    return None


run(scenario)
