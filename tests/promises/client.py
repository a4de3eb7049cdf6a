"""A store whose every call is written down before it starts and after it returns."""

from __future__ import annotations

import itertools
import json
import os
import queue
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import holdfast
from values import make_value, name_of, name_of_part

Fields = dict[str, Any]


def describe(op: str, result: Any) -> Fields:
    if isinstance(result, holdfast.Conflict):
        return {"status": "conflict", "version": result.version}
    if isinstance(result, Exception):
        return {"status": type(result).__name__.lower(), "message": str(result)[:200]}
    if result is None or result is False:
        # A settle tells "never happened" from an erase that found nothing.
        return {"status": "cancelled" if op == "settle" and result is None else "none"}
    if isinstance(result, holdfast.Item):
        return {"status": "ok", "seen": name_of(result.view), "version": result.version}
    if isinstance(result, dict):
        return {"status": "ok", **result}
    if result is True:
        return {"status": "ok"}
    return {"status": "ok", "version" if op in ("put", "put_if") else "number": result}


class Client:
    def __init__(self, store: holdfast.Store, path: Path, label: str) -> None:
        self.store = store
        self.label = label
        self.phase = "load"
        # Not a SimpleQueue, whose timed get can hang in Python 3.11 under signals and forks.
        self.unsettled: queue.Queue[tuple[int, int]] = queue.Queue()
        # Unbuffered, so that SIGKILL loses nothing.
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self._ids = itertools.count(1)
        self._values = itertools.count(1)

    def value(self, size: int) -> bytes:
        """A value that no other call writes, nor any part of it at the same place."""
        return make_value(self.label, next(self._values), size)

    def _write(self, lines: Sequence[Fields]) -> None:
        os.write(self._file, "".join(json.dumps(line) + "\n" for line in lines).encode())

    def record(self, asks: Sequence[Fields], run: Callable[[], Sequence[Any]]) -> list[Fields]:
        """Runs calls that start and return together."""
        ids = [next(self._ids) for _ in asks]
        began = time.monotonic()
        common = {"begin": began, "phase": self.phase}
        self._write([{"id": id, **common, **ask} for id, ask in zip(ids, asks)])
        # The time that it took to write that down is not the call's.
        began = time.monotonic()
        try:
            results = run()
        except holdfast.Error as error:
            results = [error] * len(asks)
        ended = time.monotonic()
        answers = [
            {"id": id, "begin": began, "end": ended, **describe(ask["op"], result)}
            for id, ask, result in zip(ids, asks, results)
        ]
        self._write(answers)
        for id, ask, result in zip(ids, asks, results):
            if isinstance(result, holdfast.Unknown):
                self.unsettled.put((ask.get("about", id), result.ticket))
        return answers

    def note_time(self, op: str, began: float, ended: float) -> None:
        """For a call of which only the time counts."""
        line = {"op": op, "begin": began, "end": ended, "status": "ok"}
        self._write([{"id": next(self._ids), **line}])

    def call(self, op: str, key: str, *arguments: Any, **ask: Any) -> Fields:
        method = getattr(self.store, op)
        return self.record([{"op": op, "key": key, **ask}], lambda: [method(key, *arguments)])[0]

    def put(self, key: str, size: int) -> Fields:
        value = self.value(size)
        return self.call("put", key, value, sent=name_of(value))

    def after(self, op: str, key: str, read: Fields, size: int = 0, timeout: float = 0) -> Fields:
        """A put_if, erase_if or wait that rests on what `read` found."""
        given = read.get("version", 0)
        ask = {"given": given, "expected": read.get("seen")}
        if op == "put_if":
            value = self.value(size)
            return self.call(op, key, value, given, sent=name_of(value), **ask)
        if op == "wait":
            return self.call(op, key, given, timeout, timeout=timeout, **ask)
        return self.call(op, key, given, **ask)

    def get_into(self, key: str, buffer: bytearray) -> Fields:
        def run() -> list[Any]:
            loaded = self.store.get_into(key, buffer)
            if loaded is None:
                return [None]
            return [{"seen": name_of(memoryview(buffer)[: loaded.size]), "version": loaded.version}]

        return self.record([{"op": "get_into", "key": key}], run)[0]

    def get_range(self, key: str, offset: int, size: int) -> Fields:
        def run() -> list[Any]:
            item = self.store.get_range(key, offset, size)
            if item is None:
                return [None]
            return [{"seen": name_of_part(item.view), "version": item.version}]

        ask = {"op": "get_range", "key": key, "offset": offset, "amount": size}
        return self.record([ask], run)[0]

    def get_many(self, keys: Sequence[str]) -> list[Fields]:
        asks = [{"op": "get", "key": key} for key in keys]
        return self.record(asks, lambda: self.store.get_many(keys))

    def put_many(self, keys: Sequence[str], size: int, queued: bool = False) -> list[Fields]:
        pairs = [(key, self.value(size)) for key in keys]
        asks = [{"op": "put", "key": key, "sent": name_of(value)} for key, value in pairs]
        if queued:
            return self.record(asks, lambda: self.store.put_many_async(pairs).wait())
        return self.record(asks, lambda: self.store.put_many(pairs))

    def scan(self, prefix: str) -> Fields:
        """One whole scan. Its steps are timed as calls of their own if they are slow."""

        def step(cursor: Iterator[str]) -> str | None:
            began = time.monotonic()
            try:
                return next(cursor, None)
            finally:
                if (ended := time.monotonic()) - began > 0.1:
                    self.note_time("scan_step", began, ended)

        def run() -> list[Any]:
            cursor, setbacks = self.store.scan(prefix), 0
            keys: list[str] = []
            while True:
                try:
                    if (key := step(cursor)) is None:
                        return [{"keys": keys}]
                    keys.append(key)
                except holdfast.Unavailable:
                    if (setbacks := setbacks + 1) > 2:
                        raise

        return self.record([{"op": "scan", "key": prefix}], run)[0]

    def settle_one(self, patience: float) -> bool:
        """Asks about one write that ended Unknown. False if there was none to ask about."""
        try:
            about, ticket = self.unsettled.get(timeout=patience)
        except queue.Empty:
            return False
        ask = {"op": "settle", "about": about}
        if self.record([ask], lambda: [self.store.settle(ticket)])[0]["status"] == "unknown":
            time.sleep(0.02)
        return True
