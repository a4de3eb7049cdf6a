"""Sends bytes between the nodes over plain TCP, as the yardstick for a burst."""

from __future__ import annotations

import contextlib
import ctypes
import socket
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .links import Links
from .stage import RunFailed

CLONE_NEWNET = 0x40000000
STEP = 2**20


def _socket_in(namespace: str) -> socket.socket:
    def make() -> socket.socket:
        with Path(namespace).open() as file:
            if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), CLONE_NEWNET):
                raise OSError(ctypes.get_errno(), f"cannot enter {namespace}")
        return socket.socket()

    with ThreadPoolExecutor(1) as thread:  # Only that thread changes its namespace.
        return thread.submit(make).result()


def _send(link: socket.socket, count: int) -> None:
    zeros = memoryview(bytes(STEP))
    for sent in range(0, count, STEP):
        link.sendall(zeros[: count - sent])


def _receive(link: socket.socket, count: int) -> None:
    room = bytearray(STEP)
    while count > 0:
        if not (received := link.recv_into(room, min(count, STEP), socket.MSG_WAITALL)):
            raise RunFailed("a plain TCP stream ended early")
        count -= received


def seconds_for(links: Links, flows: Mapping[tuple[int, int], int]) -> float:
    """`flows` has the bytes from one node to another. Each is one stream, and all start at once."""
    with contextlib.ExitStack() as stack:
        ends = []
        for (source, target), count in flows.items():
            with _socket_in(links.namespaces[target]) as listener:
                listener.bind((links.addresses[target], 0))
                listener.listen()
                sending = stack.enter_context(_socket_in(links.namespaces[source]))
                sending.connect(listener.getsockname())
                receiving = stack.enter_context(listener.accept()[0])
            ends += [(_receive, receiving, count), (_send, sending, count)]
        with ThreadPoolExecutor(len(ends)) as threads:
            began = time.monotonic()
            for end in [threads.submit(*each) for each in ends]:
                end.result()
    return time.monotonic() - began
