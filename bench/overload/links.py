"""Shapes each node's link in both directions, and counts what the nodes send."""

from __future__ import annotations

import json
import subprocess

from .case import Case
from .stage import NoNamespaces, Stage

FRAME = 1514
PAYLOAD = 1448  # Of a full frame, after Ethernet, IP and TCP with timestamps.
BYTES_A_SECOND = {"10m": 10e6 / 8, "100m": 100e6 / 8, "1g": 1e9 / 8, "20kpps": 20_000 * FRAME}
LARGEST_SEND = 80_000  # The kernel passes up to 64 KiB with their headers as one piece.


def _run(namespace: str, *command: str, text: str = "") -> str:
    words = ["nsenter", f"--net={namespace}", *command]
    return subprocess.run(words, input=text, text=True, check=True, stdout=subprocess.PIPE).stdout


class Links:
    """They start at full speed, so that a job can be loaded quickly."""

    def __init__(self, stage: Stage, case: Case) -> None:
        self._stage = stage
        self._rate = BYTES_A_SECOND.get(case.link, 0)
        self._queue_bytes = self._rate * case.queue / 1000
        self._by_packets = case.link.endswith("pps")
        wiring = stage.do("wire", nodes=case.nodes if self._rate else 0)
        self.private = "refused" not in wiring
        if self._rate and not self.private:
            raise NoNamespaces(wiring["refused"])
        nodes = wiring.get("nodes", [])
        self.addresses: list[str] = [node["address"] for node in nodes]
        self.namespaces: list[str] = [node["namespace"] for node in nodes]
        # A limit on packets must see them one by one.
        segments = " gso_max_segs 1" if self._by_packets else ""
        self._on_each_device("ip", "link set dev {} mtu 1500" + segments)

    @property
    def payload_rate(self) -> float:
        """The bytes a second that TCP can carry over one link, each way. 0 on loopback."""
        return self._rate * PAYLOAD / FRAME

    def shape(self, speed: float = 1) -> None:
        """A slower link keeps its queue's length in bytes, and so delays for longer."""
        # Charging every packet as a full frame turns a limit on bytes into one on packets.
        sizes = f"stab mpu {FRAME}" if self._by_packets else ""
        burst = max(self._rate / 500, 0 if self._by_packets else LARGEST_SEND)
        self._on_each_device(
            "tc",
            f"qdisc replace dev {{}} root handle 1: {sizes} tbf rate {self._rate * speed:.0f}bps "
            f"burst {burst:.0f} limit {max(self._queue_bytes, LARGEST_SEND):.0f}",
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

    def _on_each_device(self, tool: str, command: str) -> None:
        if not self.namespaces:
            return
        ports = "".join(command.format(f"port{n}") + "\n" for n in range(len(self.namespaces)))
        _run(self._stage.namespace, tool, "-batch", "-", text=ports)
        for namespace in self.namespaces:
            _run(namespace, tool, *command.format("eth0").split())
