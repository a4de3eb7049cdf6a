"""The log that can be followed. It refers to its store, as the other handles do."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import suppress

from . import _native
from .arrays import whole_number
from .calls import Buffer
from .errors import Timeout, Trimmed

NO_END = 2**63 - 1


class Records:
    """Yields (index, bytes), reading many at a time. After an error it goes on where it was."""

    def __init__(
        self,
        store: object,
        read: Callable[[int], tuple[list[tuple[int, bytes]], int] | None],
        start: int,
        stop: int = NO_END,
    ) -> None:
        self._store = store
        self._read = read
        self._next = whole_number(start, "start")
        self._stop = stop
        self._batch: Iterator[tuple[int, bytes]] = iter(())

    def __iter__(self) -> Records:
        return self

    def __next__(self) -> tuple[int, bytes]:
        while True:
            for record in self._batch:
                return record
            more = None if 0 <= self._stop <= self._next else self._read(self._next)
            if more is None:
                raise StopIteration
            self._batch, self._next = iter(more[0]), more[1]


class Log:
    """From `store.log`. Its records have the positions 0, 1, 2 and so on, with no gap."""

    def __init__(self, store: object, log: _native.Log) -> None:
        self._store = store
        self._log = log

    def _reader(self, start: int) -> _native.Log:
        """A read from 0 makes a handle forget its last log, so earlier readers keep the old one."""
        if whole_number(start, "start") == 0:
            self._log = self._log.new_reader()
        return self._log

    def append(self, record: Buffer) -> int:
        """Adds up to 16 KiB, and gives its position. A repeat after an error adds it only once."""
        # Python runs signal handlers as a native call returns, and one may raise.
        given: list[int] = []
        try:
            self._log.append(record, given)
            return given[0]
        except BaseException:
            if given:
                self._log.give_back(record, given[0])
            raise

    def read(self, start: int = 0, stop: int | None = None) -> Records:
        """(position, bytes) for the records from `start` to `stop` that the log has now."""
        end = self.end() if stop is None else min(whole_number(stop, "stop"), self.end())
        log = self._reader(start)
        if start >= end:
            with suppress(Timeout, Trimmed):  # Raises Lost if the log has begun again.
                log.read(start, 1, 0)
        return Records(
            self._store, lambda first: log.read(first, end - max(first, 0), 0), start, end
        )

    def follow(self, start: int = 0, timeout: float | None = None) -> Records:
        """Like `read`, but waits for more. Raises Timeout after `timeout` seconds with none."""
        log = self._reader(start)
        return Records(self._store, lambda first: log.read(first, NO_END, timeout), start)

    def first(self) -> int:
        """The position of the first record that is not trimmed, or else the end."""
        return self._log.first()

    def end(self) -> int:
        """The position that the next record will get."""
        return self._log.end()

    def trim(self, before: int) -> None:
        """Erases the records below that position. Reading one of them then raises Trimmed."""
        self._log.trim(whole_number(before, "before"))
