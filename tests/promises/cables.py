"""Drops and slows packets, inside a network namespace that this process makes for itself."""

from __future__ import annotations

import ctypes
import os
import shutil
import subprocess
from collections.abc import Iterable
from pathlib import Path

from job import address_of

NEW_NETWORK = 0x40000000
NEW_USERS = 0x10000000
# What else may befall a packet. Resets make a node that lives look like one that is surely dead.
RESET = "tcp flags & rst == 0 reject with tcp reset"
SOME_RESET = "numgen random mod 100 < 2 " + RESET
SOME_LOST = "numgen random mod 100 < 10 drop"
MANY_LOST = "numgen random mod 100 < 30 drop"
LARGE_LOST = "meta length > 20000 numgen random mod 100 < 40 drop"
# One bucket serves all the nodes of a rule, as a switch that is short of capacity would.
CONGESTED = "limit rate over 4000/second burst 100 packets drop"
SEARCH_PATH = os.environ.get("PATH", "") + ":/usr/sbin:/sbin"


class NoNamespace(Exception):
    """This machine does not let us cut cables."""


def _run(program: str, *arguments: str, text: str = "", prefix: Iterable[str] = ()) -> None:
    path = shutil.which(program, path=SEARCH_PATH)
    if path is None:
        raise NoNamespace(f"{program} is missing; install iproute2 and nftables")
    subprocess.run([*prefix, path, *arguments], input=text, text=True, check=True)


class Cables:
    """Making one moves this process, and the ranks that it starts later, to a new namespace."""

    _hook = "input"

    def __init__(self) -> None:
        user, group = os.geteuid(), os.getegid()
        if ctypes.CDLL(None, use_errno=True).unshare(NEW_NETWORK | (NEW_USERS if user else 0)):
            raise NoNamespace(f"no network namespace: {os.strerror(ctypes.get_errno())}")
        if user:
            Path("/proc/self/setgroups").write_text("deny")
            Path("/proc/self/uid_map").write_text(f"0 {user} 1")
            Path("/proc/self/gid_map").write_text(f"0 {group} 1")
        _run("ip", "link", "set", "lo", "up")
        self._nft("add table ip cuts")
        self._nft(f"add chain ip cuts arriving {{ type filter hook {self._hook} priority 0; }}")

    def _address_of(self, node: int) -> str:
        return address_of(node)

    def _nft(self, *rules: str) -> None:
        _run("nft", "-f", "-", text="\n".join(rules) + "\n")

    def _rule(self, senders: Iterable[int], receivers: Iterable[int], fate: str = "drop") -> str:
        sources, targets = (
            ", ".join(map(self._address_of, nodes)) for nodes in (senders, receivers)
        )
        return f"add rule ip cuts arriving ip saddr {{ {sources} }} ip daddr {{ {targets} }} {fate}"

    def cut_one_way(self, senders: list[int], receivers: list[int], fate: str = "drop") -> None:
        self._nft(self._rule(senders, receivers, fate))

    def cut(self, one: list[int], other: list[int], fate: str = "drop") -> None:
        self._nft(self._rule(one, other, fate), self._rule(other, one, fate))

    def cut_guests(self, nodes: list[int], fate: str = "drop") -> None:
        """Guests and tools have no node, and dial from the loopback's own address."""
        targets = ", ".join(map(address_of, nodes))
        self._nft(f"add rule ip cuts arriving ip saddr 127.0.0.1 ip daddr {{ {targets} }} {fate}")

    def mend(self) -> None:
        self._nft("flush chain ip cuts arriving")

    def shape(self, nodes: int, megabits: int) -> None:
        """Each node sends at this rate, through a queue of 20 ms that drops what does not fit."""
        _run("ip", "link", "set", "lo", "mtu", "9000", "gso_max_size", "18000")
        lines = ["qdisc add dev lo root handle 1: htb"]
        for node in range(nodes):
            port = f"1:{node + 1:x}"
            lines += [
                f"class add dev lo classid {port} htb rate {megabits}mbit burst 64k quantum 9000",
                f"qdisc add dev lo parent {port} bfifo limit {megabits * 2500}",
                f"filter add dev lo parent 1: u32 match ip src {address_of(node)} flowid {port}",
            ]
        _run("tc", "-batch", "-", text="\n".join(lines) + "\n")

    def narrow(self, node: int, megabits: float, queue_ms: int = 20) -> None:
        """Changes the rate and the queue of one node that was shaped."""
        port, rate = f"1:{node + 1:x}", f"{int(megabits * 1000)}kbit"
        lines = [
            f"class change dev lo classid {port} htb rate {rate} burst 64k quantum 9000",
            f"qdisc replace dev lo parent {port} bfifo limit {int(megabits * 125 * queue_ms)}",
        ]
        _run("tc", "-batch", "-", text="\n".join(lines) + "\n")

    def unshape(self) -> None:
        _run("tc", "qdisc", "delete", "dev", "lo", "root")


class Ports(Cables):
    """Gives each node a network card, on a router. The store judges a node's speed by the counters
    of its card, which on the loopback would count the whole job."""

    _hook = "forward"

    def __init__(self, nodes: int, megabits: int) -> None:
        super().__init__()
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.hosts: list[tuple[str, list[str]]] = []
        for node in range(nodes):
            space, address = _new_namespace(), self._address_of(node)
            self.hosts.append((address, ["nsenter", f"--net={space}"]))
            # Each packet is then lost or kept by itself.
            card = "mtu 9000 gso_max_segs 1"
            here = [
                f"link add port{node} {card} up type veth peer name eth0 {card} netns {space}",
                f"address add 10.77.{node}.1/24 dev port{node}",
            ]
            there = [
                "link set lo up",
                "link set eth0 up",
                f"address add {address}/24 dev eth0",
                f"route add default via 10.77.{node}.1",
            ]
            _run("ip", "-batch", "-", text="\n".join(here) + "\n")
            _run("ip", "-batch", "-", text="\n".join(there) + "\n", prefix=self.hosts[node][1])
            self.narrow(node, megabits)

    def _address_of(self, node: int) -> str:
        return f"10.77.{node}.2"

    def narrow(self, node: int, megabits: float, queue_ms: int = 20) -> None:
        """Sets the node's rate, each way."""
        limit = f"root tbf rate {int(megabits * 1000)}kbit burst 64k latency {queue_ms}ms".split()
        _run("tc", "qdisc", "replace", "dev", f"port{node}", *limit)
        _run("tc", "qdisc", "replace", "dev", "eth0", *limit, prefix=self.hosts[node][1])


def _new_namespace() -> str:
    """Its path. It lasts as long as this process."""
    libc, own = ctypes.CDLL(None, use_errno=True), "/proc/thread-self/ns/net"
    home = os.open(own, os.O_RDONLY)
    failed = libc.unshare(NEW_NETWORK)
    space = os.open(own, os.O_RDONLY)
    if failed or libc.setns(home, NEW_NETWORK):
        raise NoNamespace(f"no network namespace: {os.strerror(ctypes.get_errno())}")
    os.close(home)
    return f"/proc/{os.getpid()}/fd/{space}"
