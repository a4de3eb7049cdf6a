"""With a rendezvous, a rank whose firewall resets connections while the job closes waits until it is killed."""

# Needs: root.
# Expected to fail: bug 49.
# In the control the firewall drops packets instead.

import os
import subprocess
import sys
import time

import two_hosts
from place import BUILD, CONTROL

PROGRAM = """
import holdfast, sys
with holdfast.open():
    print(flush=True)
    sys.stdin.read()
"""


def scenario(hosts):
    def start(rank, host):
        own = [f"HOLDFAST_DIR={hosts.dir}/{host}", f"PYTHONPATH={BUILD}/python"]
        work = os.devnull if host == 1 else gate
        return hosts.start(
            host,
            ["env", *own, "sh", "-c", f'exec "$@" < {work}', "sh", sys.executable, "-c", PROGRAM],
            stdout=subprocess.PIPE,
            rank=rank,
            size=5,
            node=f"n{rank}",
            address=f"10.91.0.{host + 1}",
            rendezvous="10.91.0.1:7000",
            secret="a secret of this case",
        )

    gate = os.path.join(hosts.dir, "gate")
    os.mkfifo(gate)
    with open(os.open(gate, os.O_RDWR), "w"):
        ranks = [start(rank, rank // 4) for rank in range(5)]
        assert all(rank.stdout.readline() for rank in ranks)
        time.sleep(1)  # The job learns that rank 4 has finished, and so will not wait for it.
        action = "drop" if CONTROL else "reject with tcp reset"
        hosts.hosts[1].nft(
            "table ip t { chain c { type filter hook input priority 0; "
            f"ip saddr 10.91.0.1 meta l4proto tcp {action}; }}; }}\n"
        )
        time.sleep(1)
    assert all(rank.wait(60) == 0 for rank in ranks[:4])
    hosts.hosts[1].nft("flush ruleset\n")
    try:
        ranks[4].wait(8)
    except subprocess.TimeoutExpired:
        return "the rank still waits 8 s after the firewall was lifted"


two_hosts.run(scenario)
