"""One node of the yardstick, which sends a burst's fragments over plain TCP and does nothing else.

It takes a Plan as JSON. It listens, connects and sends, and after each of these steps it prints a
line and waits for one. The last line has the bytes of its blocks.
"""

from __future__ import annotations

import contextlib
import json
import math
import random
import socket
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, as_completed
from itertools import islice
from typing import NamedTuple

PORT = 21000
TCP_CONGESTION = 13
STEP = 256 * 2**10
UNDER_WAY = 8 * 2**20  # A node begins another block while it has fewer bytes than this out.
ZEROS = memoryview(bytes(STEP))


class Plan(NamedTuple):
    node: int
    addresses: list[str]
    sizes: list[int]  # Of this node's blocks.
    data_rows: int
    rows: int


def plain_socket() -> socket.socket:
    link = socket.socket()
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    link.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, b"reno")  # As the store's are.
    return link


def take_fragments(link: socket.socket) -> None:
    room = bytearray(STEP)
    with contextlib.suppress(ConnectionError):
        while left := int.from_bytes(link.recv(8, socket.MSG_WAITALL), "little"):
            while left and (got := link.recv_into(room, min(left, STEP))):
                left -= got
            link.sendall(b"k")


def accept(listener: socket.socket) -> None:
    while True:
        threading.Thread(target=take_fragments, args=[listener.accept()[0]], daemon=True).start()


class Keeper:
    """The connection to one node. Its fragments go one after another."""

    def __init__(self, address: str) -> None:
        self.line = ThreadPoolExecutor(1)
        self.link = plain_socket()
        self.link.connect((address, PORT))

    def send(self, size: int) -> None:
        self.link.sendall(size.to_bytes(8, "little"), socket.MSG_MORE)
        for sent in range(0, size, STEP):
            self.link.sendall(ZEROS[: size - sent])
        if not self.link.recv(1):
            raise ConnectionError("a keeper has ended")


def send_blocks(plan: Plan, keepers: list[Keeper]) -> int:
    """A block goes to a crew of adjacent nodes. As in the store, one keeper may be late."""
    crews = math.ceil(len(keepers) / plan.rows)
    needed = plan.rows - (plan.data_rows > 1)
    dice = random.Random(plan.node)
    firsts = [dice.randrange(crews) * plan.rows for _ in plan.sizes]
    if plan.data_rows == 1:
        firsts = [dice.randrange(len(keepers)) for _ in plan.sizes]

    def scatter(size: int, first: int) -> int:
        crew = [keepers[(first + row) % len(keepers)] for row in range(plan.rows)]
        rows = [each.line.submit(each.send, math.ceil(size / plan.data_rows)) for each in crew]
        for row in islice(as_completed(rows), needed):
            row.result()
        return size

    with ThreadPoolExecutor(math.ceil(UNDER_WAY * len(plan.sizes) / sum(plan.sizes))) as writers:
        return sum(writers.map(scatter, plan.sizes, firsts))


def main() -> None:
    plan = Plan(**json.loads(sys.argv[1]))
    listener = plain_socket()
    listener.bind((plan.addresses[plan.node], PORT))
    listener.listen(len(plan.addresses))
    threading.Thread(target=accept, args=[listener], daemon=True).start()
    print("listening", flush=True)
    input()
    keepers = [Keeper(address) for address in plan.addresses]
    print("connected", flush=True)
    input()
    print(send_blocks(plan, keepers) if plan.sizes else 0, flush=True)
    sys.stdin.read()


if __name__ == "__main__":
    main()
