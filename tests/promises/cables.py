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
LARGE_LOST = "meta length > 20000 numgen random mod 100 < 40 drop"
# One bucket serves all the nodes of a rule, as a switch that is short of capacity would.
CONGESTED = "limit rate over 4000/second burst 100 packets drop"
SEARCH_PATH = os.environ.get("PATH", "") + ":/usr/sbin:/sbin"


class NoNamespace(Exception):
    """This machine does not let us cut cables."""


def _run(program: str, *arguments: str, text: str = "") -> None:
    path = shutil.which(program, path=SEARCH_PATH)
    if path is None:
        raise NoNamespace(f"{program} is missing; install iproute2 and nftables")
    subprocess.run([path, *arguments], input=text, text=True, check=True)


class Cables:
    """Making one moves this process, and the ranks that it starts later, to a new namespace."""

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
        self._nft("add chain ip cuts arriving { type filter hook input priority 0; }")

    def _nft(self, *rules: str) -> None:
        _run("nft", "-f", "-", text="\n".join(rules) + "\n")

    def _rule(self, senders: Iterable[int], receivers: Iterable[int], fate: str = "drop") -> str:
        sources, targets = (", ".join(map(address_of, nodes)) for nodes in (senders, receivers))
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
