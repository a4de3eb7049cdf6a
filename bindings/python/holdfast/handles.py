"""Handles to work under way. Each refers to its store, as a guest closes once nothing does."""

from __future__ import annotations

import threading
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any, AnyStr, Generic, TypeVar

from . import _native
from .calls import Call
from .errors import Error

T = TypeVar("T")


class Task(Generic[T]):
    """Work that goes on in the background. Dropping the handle cancels only waits."""

    def __init__(
        self, store: object, task: _native.Task, finish: Callable[[int, list[Any]], T]
    ) -> None:
        self._store = store
        self._task = task
        self._finish = finish
        self._results: list[Any] | None = None
        self._lock = threading.Lock()

    def done(self) -> bool:
        """Whether it has ended, well or badly."""
        return self._task.done()

    def wait(self, timeout: float | None = None) -> T:
        """Returns its result or raises its error. Raises Timeout if it still runs."""
        number = self._task.wait(timeout)
        with self._lock:
            if self._results is None:
                self._results = self._task.results()
        return self._finish(number, self._results)

    result = wait


def its_number(number: int, _results: list[Any]) -> int:
    return number


def all_results(_number: int, results: list[Any]) -> list[Any]:
    return results


def only_result(_number: int, results: list[Any]) -> Any:
    if isinstance(results[0], Error):
        raise results[0]
    return results[0]


class Queue:
    """Keeps many calls in flight, and hands over whichever finish."""

    def __init__(self, store: object, queue: _native.Queue) -> None:
        self._store = store
        self._queue = queue

    def submit(self, calls: Iterable[Call]) -> range:
        """Starts the calls, waiting only for room, and returns a tag for each."""
        return range(*self._queue.submit(calls))

    def collect(self, timeout: float | None = None) -> list[tuple[int, Any]]:
        """Waits for a call to finish, and returns (tag, result or Error) for those that have.

        The list is empty after the timeout, or if no call is in flight.
        """
        return self._queue.collect(timeout)


class Scan(Generic[AnyStr]):
    """An iterator over keys. After it raises Unavailable, iterating again carries on."""

    def __init__(self, store: object, cursor: _native.Cursor, prefix: AnyStr) -> None:
        self._store = store
        self._cursor = cursor
        self._as_text = isinstance(prefix, str)
        self._page: deque[Any] = deque()

    def __iter__(self) -> Scan[AnyStr]:
        return self

    def __next__(self) -> AnyStr:
        while not self._page:
            keys = self._cursor.next()
            if keys is None:
                raise StopIteration
            self._page.extend(
                key.decode("utf-8", "surrogateescape") if self._as_text else key for key in keys
            )
        key: AnyStr = self._page.popleft()
        return key
