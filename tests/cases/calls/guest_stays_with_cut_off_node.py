"""If the cut-off node has several ranks, a guest still stays with one of them for as long as the
cut lasts.
"""

# Needs: root.

import os
import subprocess
import time

from procs import CONTROL, run, together

PER = 1 if CONTROL else 4


def scenario(job):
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

    size = 5 + PER

    def name(r):
        return f"n{r}" if r < 5 else "n5"

    ranks = [process(int(r >= 5), rank=r, size=size, node=name(r)) for r in range(size)]
    assert together(ranks, "store = holdfast.open()") == [None] * size
    guests = [process(2, node="n5") for _ in range(8)]
    for i, guest in enumerate(guests):
        guest.must(f"store = holdfast.attach(retry_for={20 * (i % 2)})")
        assert guest("store.put('key', b'value')") > 0
    sh(
        1,
        "nft 'table ip t { chain i { type filter hook input priority 0; ip saddr 10.78.0.1 drop; }; chain o { type filter hook output priority 0; ip daddr 10.78.0.1 drop; }; }'",
    )
    time.sleep(3)
    print(ranks[0]("store.down_ranks(), store['key']"))
    got = together(
        guests,
        """
began = time.time(); errs = []
while time.time() < began + 20:
    try: store.add('n'); break
    except holdfast.Error as e: errs.append(type(e).__name__)
round(time.time() - began, 1), len(errs), set(errs)""",
    )

    def sockets(h, flags):
        return subprocess.run(
            ["nsenter", "-n", "-t", str(hosts[h].pid), "ss", flags], capture_output=True, text=True
        ).stdout.splitlines()

    rank_at = {
        line.split()[3]: r
        for line in sockets(1, "-tlnpH")
        for r, p in enumerate(ranks)
        if f"pid={p.process.pid}," in line
    }
    for guest, each in zip(guests, got):
        print(
            "seconds until a success, errors:",
            each,
            "cut-off gateway:",
            [
                rank_at.get(line.split()[4])
                for line in sockets(2, "-tnpH")
                if f"pid={guest.process.pid}," in line
            ],
        )
    return (
        any(t > 19 for t, _, _ in got)
        and "a guest that can reach every healthy rank stays with one that is cut off"
    )


run(scenario)
