"""A guest whose rank is cut off from the job stays with it, and its calls fail for as long as
the cut lasts.
"""

# Needs: root.

import os
import subprocess
import time

from procs import CONTROL, run, together


def scenario(job):
    # Three private network namespaces: 0 has ranks 0 to 3, 1 has rank 4, and 2 has the guest.
    hosts = [subprocess.Popen(["unshare", "-n", "sleep", "120"]) for _ in range(3)]
    try:
        return on_hosts(job, hosts)
    finally:
        for host in hosts:
            host.kill()
            host.wait()


def on_hosts(job, hosts):
    time.sleep(0.5)
    assert all(
        os.readlink(f"/proc/{h.pid}/ns/net") != os.readlink("/proc/self/ns/net") for h in hosts
    )

    def sh(h, command):
        subprocess.run(["nsenter", "-n", "-t", str(hosts[h].pid), "sh", "-ec", command], check=True)

    sh(
        0,
        "ip link set lo up; ip link add br0 type bridge; ip addr add 10.78.0.1/24 dev br0; ip link set br0 up",
    )
    for h in (1, 2):
        sh(
            0,
            f"ip link add v{h} type veth peer name eth0 netns {hosts[h].pid}; ip link set v{h} master br0 up",
        )
        sh(h, f"ip link set lo up; ip addr add 10.78.0.{h + 1}/24 dev eth0; ip link set eth0 up")

    def process(h, **settings):
        each = job.process(address=f"10.78.0.{h + 1}", **settings)
        each.must(
            f"import ctypes, os; assert ctypes.CDLL(None).setns(os.open('/proc/{hosts[h].pid}/ns/net', 0), 0) == 0"
        )
        return each

    ranks = [process(r // 4, rank=r, size=5, node=f"n{r}") for r in range(5)]
    assert together(ranks, "store = holdfast.open()") == [None] * 5
    guest = process(
        2, node="n0" if CONTROL else "n4"
    )  # The name only picks its rank, which is otherwise random.
    guest.must("store = holdfast.attach(retry_for=40)")
    assert guest("store.put('key', b'value')") > 0
    sh(
        1,
        "nft 'table ip t { chain i { type filter hook input priority 0; ip saddr 10.78.0.1 drop; };"
        " chain o { type filter hook output priority 0; ip daddr 10.78.0.1 drop; }; }'",
    )
    time.sleep(3)
    assert ranks[0]("store.down_ranks(), store['key']") == ([4], b"value")
    fresh = process(2, node="n1")
    print("a new guest on the same host reads", fresh("holdfast.attach()['key']"))
    began = time.time()
    got = guest("store['key']", 50)
    print(f"the old guest's get gives {got} after {time.time() - began:.1f} s")
    return (
        got != b"value"
        and "the guest can reach every healthy rank, but stays with the one that is cut off"
    )


run(scenario)
