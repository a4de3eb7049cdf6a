"""With a rendezvous, a rank that was cut off while the job closed waits in `close` until it is killed."""

# Needs: root.

import os
import subprocess
import sys
import time

import two_hosts

CONTROL = "--control" in sys.argv  # The hosts share their directory.
PROGRAM = """
import holdfast, os, sys, time
with holdfast.open() as store:
    print(flush=True)
    while not os.path.exists(sys.argv[1]): time.sleep(0.05)
"""


def scenario(hosts):
    def start(rank, host):
        own = [] if CONTROL else ["env", f"HOLDFAST_DIR={hosts.dir}/{host}"]
        return hosts.start(
            host,
            [
                *own,
                "env",
                f"PYTHONPATH={two_hosts.BUILD}/python",
                sys.executable,
                "-c",
                PROGRAM,
                go,
            ],
            stdout=subprocess.PIPE,
            rank=rank,
            size=5,
            node=f"n{rank}",
            address=f"10.91.0.{host + 1}",
            rendezvous="10.91.0.1:7000",
            secret="a secret of this case",
        )

    go = os.path.join(hosts.dir, "go")
    ranks = [start(rank, rank // 4) for rank in range(5)]
    assert all(rank.stdout.readline() for rank in ranks)
    hosts.sh(0, "ip link set eth0 down")
    time.sleep(1)
    open(go, "w").close()
    assert all(rank.wait(60) == 0 for rank in ranks[:4])
    time.sleep(2)
    hosts.sh(0, "ip link set eth0 up")
    try:
        ranks[4].wait(15)
    except subprocess.TimeoutExpired:
        return "the rank still waits 15 s after its cable was mended"


two_hosts.run(scenario)
