"""Across one cut link, a put_array that takes over 10 s begins again and again, and neither ends
nor fails.
"""

# Needs: root.

import os
import subprocess
import time

from procs import CONTROL, run, together


def scenario(job):
    # Three private network namespaces: 0 has ranks 0 to 2, 1 has rank 3, and 2 has rank 4.
    hosts = [subprocess.Popen(["unshare", "-n", "sleep", "200"]) for _ in range(3)]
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
    ranks = []
    for r in range(5):
        h = max(0, r - 2)
        ranks.append(
            job.process(address=f"10.78.0.{h + 1}", rank=r, size=5, node=f"n{r}", memory="1G")
        )
        ranks[r].must(
            f"import ctypes, os; assert ctypes.CDLL(None).setns(os.open('/proc/{hosts[h].pid}/ns/net', 0), 0) == 0"
        )
    assert together(ranks, "store = holdfast.open(retry_for=30)") == [None] * 5
    writer = 4
    if not CONTROL:  # One cut link, between ranks 3 and 4.
        sh(
            1,
            "nft 'table ip t { chain i { type filter hook input priority 0; ip saddr 10.78.0.3 drop; };"
            " chain o { type filter hook output priority 0; ip daddr 10.78.0.3 drop; }; }'",
        )
        for _ in range(20):
            together(ranks[3:], "len(store.put_many((f'key/{i}', b'') for i in range(50)))")
            time.sleep(0.3)
            if down := ranks[0]("store.down_ranks()"):
                break
        (writer,) = down
    # So that a small array takes as long as one of many gigabytes does on a real link.
    sh(writer - 2, "tc qdisc add dev eth0 root tbf rate 50mbit burst 64k latency 20ms")
    began = time.time()
    assert ranks[writer]("store.put('block', bytes(4 << 20)) > 0") is True
    print(
        f"down: {ranks[0]('store.down_ranks()')}; a plain put of 4 MiB by rank {writer} takes {time.time() - began:.1f} s"
    )
    began = time.time()
    ranks[writer].start("store.put_array('field', numpy.ones(72 << 20, 'u1'))")
    begun = []  # The library's list of the key's uploads, which starts with the ID of the first.
    while (got := ranks[writer].answer(1)) == "no answer" and time.time() < began + 75:
        listed = ranks[0](
            "item = store.get(b'field\\0holdfast1/uploads'); item and item.value[1:8]"
        )
        if listed and listed not in begun:
            begun.append(listed)
    print(
        f"put_array of 72 MiB: {got} after {time.time() - began:.0f} s, and {len(begun)} uploads; down: {ranks[0]('store.down_ranks()')}"
    )
    return got == "no answer" and len(begun) > 1 and "put_array begins again and again"


run(scenario)
