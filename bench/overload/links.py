"""Shapes each node's link in both directions, and counts what the nodes send."""

from __future__ import annotations

import json
import subprocess
from collections.abc import Sequence

from .case import Case
from .stage import NoNamespaces, Stage

FRAME = 1514
PAYLOAD = 1448  # Of a full frame, after Ethernet, IP and TCP with timestamps.
BYTES_A_SECOND = {"m": 1e6 / 8, "g": 1e9 / 8, "kpps": 1000 * FRAME}  # By a link's unit.
DELAYED_MTU = 60_000  # The delay line copies each packet, and keeps up only with large ones.
LARGEST_SEND = 80_000  # The kernel passes up to 64 KiB with their headers as one piece.


def _run(namespace: str, *command: str, text: str = "") -> str:
    words = ["nsenter", f"--net={namespace}", *command]
    return subprocess.run(words, input=text, text=True, check=True, stdout=subprocess.PIPE).stdout


def _rate_of(link: str) -> float:
    if link == "loopback":
        return 0
    unit = link.lstrip("0123456789.")
    if unit == link or unit not in BYTES_A_SECOND:
        raise ValueError(f"{link!r} is no link's rate, as 80m, 2.5g or 20kpps would be")
    return float(link.removesuffix(unit)) * BYTES_A_SECOND[unit]


class Links:
    """They start at full speed, so that a job can be loaded quickly."""

    def __init__(self, stage: Stage, case: Case) -> None:
        self._stage = stage
        self._rate = _rate_of(case.link)
        self._queue_bytes = self._rate * case.queue / 1000
        self._by_packets = case.link.endswith("pps")
        is_wired = self._rate or case.round_trip
        # With a delay there is one more node, for a guest that is far from every rank.
        wiring = stage.do("wire", nodes=case.nodes + bool(case.round_trip) if is_wired else 0)
        self.private = "refused" not in wiring
        if is_wired and not self.private:
            raise NoNamespaces(wiring["refused"])
        nodes = wiring.get("nodes", [])
        self.addresses: list[str] = [node["address"] for node in nodes]
        self.namespaces: list[str] = [node["namespace"] for node in nodes]
        # A limit on packets must see them one by one.
        segments = " gso_max_segs 1" if self._by_packets else ""
        mtu = 1500 if self._rate else DELAYED_MTU
        self._on_each_device("ip", f"link set dev {{}} mtu {mtu}" + segments)
        if case.round_trip:
            self._delay(case.round_trip)

    def _delay(self, round_trip_ms: float) -> None:
        """Routes all that the nodes send through the stage's delay line."""
        self._stage.do("delay", microseconds=round(round_trip_ms * 500))
        commands = [
            f"link set dev delay mtu {DELAYED_MTU} txqueuelen 10000 up",
            "route add default dev delay table 100",
            *(f"rule add iif port{node} table 100" for node in range(len(self.namespaces))),
        ]
        _run(self._stage.namespace, "ip", "-batch", "-", text="\n".join(commands) + "\n")

    @property
    def payload_rate(self) -> float:
        """The bytes a second that TCP can carry over one link, each way. 0 on loopback."""
        return self._rate * PAYLOAD / FRAME

    def shape(self, speed: float = 1, nodes: Sequence[int] = ()) -> None:
        """A slower link keeps its queue's length in bytes, and so delays for longer."""
        if not self._rate:
            return
        # Charging every packet as a full frame turns a limit on bytes into one on packets.
        sizes = f"stab mpu {FRAME}" if self._by_packets else ""
        burst = max(self._rate / 500, 0 if self._by_packets else LARGEST_SEND)
        self._on_each_device(
            "tc",
            f"qdisc replace dev {{}} root handle 1: {sizes} tbf rate {self._rate * speed:.0f}bps "
            f"burst {burst:.0f} limit {max(self._queue_bytes, LARGEST_SEND):.0f}",
            nodes,
        )

    def unshape(self) -> None:
        self._on_each_device("tc", "qdisc delete dev {} root")

    def sent_bytes(self) -> int | None:
        """Whole frames: with headers, acknowledgements and resends. Links must be shaped."""
        if not self.private:
            return None
        if self.namespaces and not self._by_packets:
            # Only the queue counts a header for each frame of a large piece.
            shown = (
                _run(n, "tc", "-s", "-j", "qdisc", "show", "dev", "eth0") for n in self.namespaces
            )
            return sum(int(json.loads(text)[0]["bytes"]) for text in shown)
        rows = (line.split() for line in self._stage.devices.read_text().splitlines()[2:])
        return sum(int(row[1]) for row in rows)

    def _on_each_device(self, tool: str, command: str, nodes: Sequence[int] = ()) -> None:
        """On both ends of those nodes' links, or of all."""
        if not self.namespaces:
            return
        nodes = nodes or range(len(self.namespaces))
        ports = "".join(command.format(f"port{n}") + "\n" for n in nodes)
        _run(self._stage.namespace, tool, "-batch", "-", text=ports)
        for node in nodes:
            _run(self.namespaces[node], tool, *command.format("eth0").split())
