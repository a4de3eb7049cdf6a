"""Hosts as network namespaces. They have no names, and go with the script. Needs root, ip and nsenter."""

import ctypes
import os
import subprocess

LIBC = ctypes.CDLL(None, use_errno=True)
NEWNET = 0x40000000
CURRENT = "/proc/thread-self/ns/net"


def check(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), "no network namespaces")


class Host:
    def __init__(self):
        home = os.open(CURRENT, os.O_RDONLY)
        check(LIBC.unshare(NEWNET))
        self.space = os.open(CURRENT, os.O_RDONLY)
        check(LIBC.setns(home, NEWNET))
        os.close(home)
        self.path = f"/proc/{os.getpid()}/fd/{self.space}"
        self.prefix = ["nsenter", f"--net={self.path}"]  # Runs a command on this host.
        self.ip("link set lo up")

    def enter(self):
        check(LIBC.setns(self.space, NEWNET))

    def sh(self, *command, text=None):
        return subprocess.run(
            command,
            input=text,
            text=True,
            check=True,
            preexec_fn=self.enter,
            stdout=subprocess.PIPE,
        ).stdout

    def ip(self, *lines):
        self.sh("ip", "-batch", "-", text="\n".join(lines) + "\n")

    def nft(self, rules):
        self.sh("nft", "-f", "-", text=rules)

    def cable(self, device, other):
        """Joins `device` here to eth0 on the other host."""
        self.ip(f"link add name {device} type veth peer name eth0 netns {other.path}")

    def connect(self, address):
        self.ip(f"addr add {address} dev eth0", "link set eth0 up")


class Switch(Host):
    """A host with a bridge. The script moves to it, so that its commands reach every other host."""

    def __init__(self, address):
        super().__init__()
        self.ip("link add hub type bridge", f"addr add {address} dev hub", "link set hub up")
        self.enter()

    def plug(self, port):
        host = Host()
        self.cable(port, host)
        self.ip(f"link set {port} master hub up")
        return host
