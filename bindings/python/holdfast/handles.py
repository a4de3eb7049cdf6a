"""Handles to work under way. Each refers to its store, as a guest closes once nothing does."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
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

    def done(self) -> bool:
        """Whether it has ended, well or badly."""
        return self._task.done()

    def wait(self, timeout: float | None = None) -> T:
        """Returns its result or raises its error. Raises Timeout if it still runs."""
        return self._finish(self._task.wait(timeout), self._task.results())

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
        self._kept: list[tuple[int, Any]] = []

    def submit(self, calls: Iterable[Call]) -> range:
        """Starts the calls, waiting only for room, and returns a tag for each."""
        return range(*self._queue.submit(calls))

    def collect(self, timeout: float | None = None) -> list[tuple[int, Any]]:
        """Waits for a call to finish, and returns (tag, result or Error) for those that have.

        The list is empty after the timeout, or if no call is in flight.
        """
        # Python runs signal handlers as a native call returns, and one may raise.
        finished, self._kept = self._kept, []
        try:
            if not finished:
                self._queue.collect(timeout, finished)
        except BaseException:
            self._kept += finished
            raise
        return finished


class Scan(Generic[AnyStr]):
    """An iterator over keys. After it raises Unavailable, iterating again carries on."""

    def __init__(self, store: object, cursor: _native.Cursor) -> None:
        self._store = store
        self._keys: Iterator[Any] = iter(cursor.next, None)

    def __iter__(self) -> Scan[AnyStr]:
        return self

    def __next__(self) -> AnyStr:
        key: AnyStr
        for key in self._keys:  # After a call, a signal's exception could drop the key.
            return key
        raise StopIteration
