"""A program that does all that the header lets it do to its buffers, signals and children."""

from __future__ import annotations

import ctypes
import os
import random
import signal
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Any

import holdfast
from client import Client
from record import MIB
from values import name_of

KEYS = 12
SIZES = (40_000, 100_000, 300_000, MIB, 3 * MIB)
LOCK_ALL_AS_TOUCHED = 7  # MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT


class Interrupted(holdfast.Error):
    """Ctrl-C ended the call. A write may still happen."""


def lock_memory() -> None:
    """As MPI libraries do. The kernel then refuses to take pages back. It needs a high limit."""
    ctypes.CDLL(None).mlockall(LOCK_ALL_AS_TOUCHED)


class Careless:
    def __init__(self, client: Client, seed: str) -> None:
        self.client = client
        self.store = client.store
        self.dice = random.Random(seed)
        self._buffer = bytearray(max(SIZES) + 100)
        self._blank = bytes(len(self._buffer))
        # Values that this thread has read and still holds, with their names at that time.
        self._held: deque[tuple[memoryview, str]] = deque(maxlen=4)
        self._may_interrupt = False

    def _expect(self, holds: bool, what: str) -> None:
        """No check allows the status "changed"."""
        if not holds:
            self.client.record([{"op": what}], lambda: [{"status": "changed"}])

    def _call(self, ask: dict[str, Any], run: Callable[[], Any]) -> None:
        def guarded() -> list[Any]:
            try:
                self._may_interrupt = True
                result = run()
                self._may_interrupt = False
            except KeyboardInterrupt:
                result = Interrupted()
            finally:
                self._may_interrupt = False
            return [result]

        self.client.record([ask], guarded)
        self._buffer[:] = self._blank

    def _put(self, key: str) -> None:
        value = self.client.value(self.dice.choice(SIZES))
        view = memoryview(self._buffer)[: len(value)]
        view[:] = value

        def start_and_scribble() -> int:
            task = self.store.put_async(key, view)
            view[:] = bytes(len(view))
            return int(task.wait())

        run = self.dice.choice([start_and_scribble, lambda: self.store.put(key, view)])
        self._call({"op": "put", "key": key, "sent": name_of(value)}, run)

    def _get_into(self, key: str) -> None:
        def run() -> dict[str, Any] | None:
            if (loaded := self.store.get_into(key, self._buffer)) is None:
                return None
            seen = name_of(memoryview(self._buffer)[: loaded.size])
            return {"seen": seen, "version": loaded.version}

        self._call({"op": "get_into", "key": key}, run)

    def _hold(self, key: str) -> None:
        def run() -> holdfast.Item | None:
            if (item := self.store.get(key)) is not None:
                self._held.append((item.view, name_of(item.view)))
            return item

        self._call({"op": "get", "key": key}, run)

    def _drop_task(self, key: str) -> None:
        task = self.store.start(holdfast.Call.get_into(key, self._buffer))
        time.sleep(self.dice.uniform(0, 0.003))
        del task
        self._buffer[:] = self._blank

    def _holds_same_values(self) -> bool:
        return all(name_of(view) == name for view, name in self._held)

    def _fork(self, _key: str) -> None:
        nap = self.dice.uniform(0, 0.3)
        if (child := os.fork()) == 0:
            time.sleep(nap)
            os._exit(0 if self._holds_same_values() else 1)
        self._expect(os.waitpid(child, 0)[1] == 0, "value in a child")

    def step(self) -> None:
        self._expect(self._buffer == self._blank, "buffer after its call")
        self._expect(self._holds_same_values(), "value that was read")
        acts = [self._put, self._get_into, self._hold, self._drop_task, self._fork]
        self.dice.choices(acts, [8, 4, 4, 2, 1])[0](f"careless/{self.dice.randrange(KEYS)}")

    def run(self, rest: float, stop: threading.Event) -> None:
        while not stop.wait(self.dice.uniform(0, 2 * rest)):
            self.step()

    def run_with_signals(self, rest: float, seconds: float) -> None:
        """On the main thread. SIGPIPE kills, as in C, and a timer's signal acts as Ctrl-C."""

        def on_timer(*_: object) -> None:
            if self._may_interrupt and self.dice.random() < 0.02:
                self._may_interrupt = False
                raise KeyboardInterrupt

        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
        signal.signal(signal.SIGALRM, on_timer)
        signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            self.step()
            time.sleep(self.dice.uniform(0, 2 * rest))
        signal.setitimer(signal.ITIMER_REAL, 0)
